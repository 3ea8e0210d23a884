# The review of live changes and of the scaled gateways

It has found [api-610](../bugs/api-610-phone-used-outdated-settings.md) and [ops-610](../bugs/ops-610-server-list-ignored-unrecorded-orders.md).
