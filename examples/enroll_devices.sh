#!/bin/sh
# Enrolls devices one by one into a running network, and leaves their peers running.
# It needs only the directory of `tallynet keys add`, and not the operator key.
# Usage: enroll_devices.sh ENROLLMENT_DIRECTORY DEVICES_DIRECTORY COUNT FIRST_API_PORT
set -eu
enrollment_directory=$1 devices_directory=$2 count=$3 first_api_port=$4

for number in $(seq 0 $((count - 1))); do
    device="$devices_directory/$number"
    # On the device: create a key, which stays there, and send request.json to the service.
    tallynet membership request "$device" --outbound-only --api-port $((first_api_port + number))
    # In the service, once it has authenticated the user: answer with certificates.json.
    tallynet membership sign "$enrollment_directory" "$device/request.json" \
        --output "$device/certificates.json"
    # On the device: start the peer, and wait until a decision has registered it.
    tallynet membership install "$device" "$device/certificates.json"
    tallynet cluster start "$device"
done
