// Tells an outage of a rack from a flaw of a patch: a patch can't be what cut off the hosts that
// lack it. A patched host that is cut off with its whole rack does not fail for that, and holds its
// roll only at first. If such silences go on, the roll sets the rack aside: it begins no host
// there, and widens as if the rack's unproven hosts were not in it. But a canary keeps its place
// (guard.cc).
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Finds the hosts that are silent, or off their main network, together with an unpatched host of
// their rack. Silences of a whole rack are one spell unless `calm` lies between them.
void note_rack_outages(const Model& model, Duration calm,
                       const std::function<bool(const Host&)>& is_unpatched);
// Whether that was so just now, or so lately that the host may still be on its way back.
bool was_in_rack_outage(const Model& model, const Host& host);
// Whether it is still cut off by that.
bool is_in_rack_outage(const Model& model, const Host& host);

// Whether it is cut off because all of its rack is or just was, with an unpatched host.
bool is_silent_with_its_rack(const Model& model, const Host& host);
// Whether that is so sure that the roll may go on meanwhile.
bool is_silence_excused(const Model& model, const Host& host);

// Whether its whole rack fell silent at one moment, but has no host without the patch. That is
// probably the switch, but may be the firmware.
bool is_silent_with_patched_rack(const Model& model, const Host& host);
// Stores for the next leader whether this patched host's silence is its own.
void record_silence(Model& model, const Host& host);
// And which unpatched hosts are silent though their rack is heard, since those excuse nobody.
void record_unpatched_silences(Model& model, const Job& job);

// Sets the host and its rack aside once such silences have gone on for `patience`, and until they
// have stopped for as long.
void weigh_rack_silences(Model& model, const Job& job, const Host& host, Duration patience);

// Finds one unpatched host in each rack that has had an outage within `patience`. The roll takes
// it after the others. After a second outage it also waits, until the rack has been heard for twice
// as long as between the two.
void keep_witnesses(const Model& model, const Job& job, Duration patience);
// Firmware may begin to flood switches only after its canary has passed. So while two more racks
// with the patch are out than racks without it, the roll gives it to no other rack.
void spare_racks(const Model& model, const Job& job);
// Whether the host must stay unpatched for either reason.
inline bool waits_for_outages(const Job& job, const Host& host) {
  return job.watch.spared_racks.contains(host.rack()) ||
         (job.watch.witnesses.contains(&host) && job.watch.witnesses.at(&host));
}

// Stores the racks that have had an outage which hit unpatched hosts.
void note_faulty_racks(Model& model, const Job& job);
bool is_in_faulty_rack(const Job& job, const Host& host);

}  // namespace ferry::fleet
