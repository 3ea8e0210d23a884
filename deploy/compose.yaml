# Seven servers on one machine, for a trial. docs/deployment.md has the commands.
name: tallynet

x-server: &server
  image: tallynet
  user: "${TALLYNET_USER:?set it to the owner of deploy/network, as UID:GID}"
  restart: unless-stopped
  ulimits: {nofile: 8192}

services:
  server-0:
    <<: *server
    networks: {default: {aliases: [tallynet-0.tallynet]}}
    volumes: [./network/peers/0000:/data/peer]
  server-1:
    <<: *server
    networks: {default: {aliases: [tallynet-1.tallynet]}}
    volumes: [./network/peers/0001:/data/peer]
  server-2:
    <<: *server
    networks: {default: {aliases: [tallynet-2.tallynet]}}
    volumes: [./network/peers/0002:/data/peer]
  server-3:
    <<: *server
    networks: {default: {aliases: [tallynet-3.tallynet]}}
    volumes: [./network/peers/0003:/data/peer]
  server-4:
    <<: *server
    networks: {default: {aliases: [tallynet-4.tallynet]}}
    volumes: [./network/peers/0004:/data/peer]
  server-5:
    <<: *server
    networks: {default: {aliases: [tallynet-5.tallynet]}}
    volumes: [./network/peers/0005:/data/peer]
  server-6:
    <<: *server
    networks: {default: {aliases: [tallynet-6.tallynet]}}
    volumes: [./network/peers/0006:/data/peer]
