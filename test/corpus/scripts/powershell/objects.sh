# programs: pwsh
# PowerShell, whose runtime compiles code as it runs.
export POWERSHELL_TELEMETRY_OPTOUT=1 POWERSHELL_UPDATECHECK=Off DOTNET_CLI_TELEMETRY_OPTOUT=1
# shellcheck disable=SC2016
exec pwsh -NoProfile -NonInteractive -Command '1..3 | ForEach-Object { @{vlan = $_; id = [guid]::NewGuid()} } | ConvertTo-Json'
