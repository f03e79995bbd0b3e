#include "migration/record.h"

namespace ferry::migration {

void Record::begin(const wire::Orders::Migrate& order) {
  stored_spec.assign(order.spec().SerializeAsString());
  ticket.assign(order.ticket());
  receiver = epoch = data_pages = data_pages_arrived = stale_frames = pauses = established = 0;
}

wire::MigrationSpec Record::spec() const {
  wire::MigrationSpec spec;
  spec.ParseFromString(std::string(stored_spec.view()));
  return spec;
}

}  // namespace ferry::migration
