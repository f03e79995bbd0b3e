ferry_protos(ferry_messages cause.proto census.proto control.proto disks.proto guest.proto lane.proto link.proto machine.proto numa.proto)
ferry_library(ferry_wire
  census.cc cpu.cc domain_names.cc frame.cc guest_state.cc labels.cc machine.cc packet.cc proof.cc reason.cc
  disks.cc
  regions.cc repinning.cc seats.cc texts.cc
  LINKS ferry_base ferry_messages OpenSSL::Crypto pugixml::pugixml)
ferry_test(wire_test domain_names_test.cc features_test.cc labels_test.cc machine_test.cc packet_test.cc reason_test.cc regions_test.cc texts_test.cc LINKS ferry_wire)
ferry_library(ferry_domain_change domain_change.cc LINKS ferry_wire)
ferry_test(domain_change_test domain_change_test.cc LINKS ferry_domain_change)
