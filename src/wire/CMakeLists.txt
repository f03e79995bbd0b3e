ferry_protos(ferry_messages control.proto guest.proto)
