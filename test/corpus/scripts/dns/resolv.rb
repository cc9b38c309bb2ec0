# services: dns
# Ruby's own resolver, with random ports and query identifiers.
require "resolv"

Resolv::DNS.open(nameserver_port: [["127.0.0.1", Integer(ENV["DNS_PORT"])]], search: [], ndots: 1) do |resolver|
  (1..8).to_a.sample(3).each do |index|
    puts "#{resolver.getaddress("router#{index}.fleet.test")} #{Time.now.to_f}"
  end
end
