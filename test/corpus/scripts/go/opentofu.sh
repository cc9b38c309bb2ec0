# programs: tofu
# OpenTofu plans and applies a resource with a local provisioner.
set -e
cat >main.tf <<'END'
resource "terraform_data" "vlan" {
  count = 3
  input = uuid()
  provisioner "local-exec" { command = "date +%N" }
}
output "identifiers" { value = terraform_data.vlan[*].output }
END
tofu init -no-color
tofu apply -auto-approve -no-color
