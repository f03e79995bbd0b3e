/* The guest, the controller and the faults. */

byte hybrid_writes_left = HYBRID + DIGESTS;
byte final_writes_left = 1;

/* A fault on a held page only maps it, so the guest can see a page once it is held. */
#define can_see(p) (destination.guest == RUNNING && has(destination.held, p))

inline guest_page_step(p) {
  if
  /* On the source: the bytes, and later the dirty bit. */
  :: p < PAGES && source.guest == RUNNING && source.phase == OFFERED && hybrid_writes_left > 0 ->
     hybrid_writes_left--;
     latest[p] = (DIGESTS -> 3 - latest[p] : latest[p] + 1); /* a second write undoes the first */
     source.memory[p] = latest[p];
     if
     :: DIGESTS -> add(source.unprotected, p)
     :: else -> add(half_written, p)
     fi
  :: has(half_written, p) -> remove(half_written, p); add(source.dirty, p)
  :: can_see(p) && destination.memory[p] != latest[p] -> check(sees_only_its_last_write, false)
  :: can_see(p) && final_writes_left > 0 ->
     final_writes_left--;
     latest[p]++;
     destination.memory[p]++
  fi
}

inline guest_step() {
  if
  :: guest_page_step(0)
  :: guest_page_step(1)
  /* A Stop voids any Run that an earlier agent left unread. */
  :: source.stop_unread && half_written == 0 ->
     source.stop_unread = false;
     source.dirty = source.dirty | source.unprotected; /* the last scan protects nothing */
     source.run_unread = false;
     source.guest = STOPPED
  :: source.run_unread ->
     source.run_unread = false;
     source.guest = RUNNING;
     crossed_since_the_stop = false;
     check(never_resumes_after_the_start, !ever_started)
  /* Loading its state may or may not need a page. */
  :: destination.guest == EMPTY && is_loading -> destination.guest = LOADED
  :: destination.guest == EMPTY && is_loading && !has(destination.held, 0) ->
     destination.guest = LOADING
  :: destination.guest == LOADING && destination.phase == PREPARED && has(destination.held, 0) ->
     check(sees_only_its_last_write, destination.memory[0] == latest[0]);
     destination.guest = LOADED
  fi
}

inline hear_destination_dead() {
  if
  :: source.phase == OFFERED -> abort_source(); cancelled = true
  :: source.phase == COMMITTED -> end_source(KEPT)
  fi
}

/* A controller has the proof only if the destination has revealed it, but may claim to. */
inline hear_completed(has_proof) {
  if
  :: has_proof -> complete_source()
  :: else
  fi
}

#define receiver_is_gone (destination.phase == NONE || destination.phase == ABORTED || \
                          (source.receiver == 1 && destination.receiver == 2))

/* It speaks only after a death or a false verdict, so every other run shows that the agents finish alone. */
inline controller_step() {
  if
  :: source_died && destination_is_active && !destination.source_gone && !destination.orphaned &&
     !destination.source_called_dead && (!source_host_answers || destination.channel == DOWN) ->
     destination.source_called_dead = true
  :: source_is_active && receiver_is_gone -> hear_destination_dead()
  :: (source.phase == COMMITTED || source.phase == KEPT) && destination.phase == COMPLETED ->
     hear_completed(ever_finished)
  fi
}

inline fault_step() {
  if
  :: faults_left > 0 -> faults_left = 0 /* calm from here on */
  /* A cut. Either side may notice first, or alone. */
  :: fault(destination.connection != 0 && !has(broken, destination.connection));
     add(broken, destination.connection)
  :: fault(destination.install[0] == CLAIMED); fail_payload(0)
  :: fault(destination.install[1] == CLAIMED); fail_payload(1)
  /* A probe wins, rightly or not. If it is on a worse path, going back takes a connection too. */
  :: fault(may_switch && destination.channel != DOWN); switch_path()
  :: fault(may_switch && faults_left > 1); faults_left--; switch_path(); add(on_worse_path, dialled)
  :: fault(source.proving); source.proving = false /* the pong is late */
  :: fault(HYBRID && source.proving); /* an operator resumes the guest */
     source.guest = RUNNING;
     source.run_mark = true
  :: fault(source.guest != GONE); restart_source_agent()
  :: fault(destination_is_active);
     if
     :: destination.guest == GONE -> lose_destination_block()
     :: else -> restart_destination_agent()
     fi
  /* The source's guest is killed, or its host loses power for good. */
  :: fault(source_is_active);
     if
     :: end_source(NONE)
     :: close_source_channel(); source.phase = NONE; source_host_answers = false
     fi;
     source.guest = GONE;
     source.stopping = false;
     source.stop_unread = false;
     source.run_unread = false;
     source_died = true
  /* The destination's empty guest is killed. Its agent still has the block. */
  :: fault(destination.phase == PREPARED);
     refuse();
     destination.guest = GONE;
     destination_died = true
  /* The block is gone. An order that is still about may prepare a second one. */
  :: fault(destination_is_active);
     lose_destination_block();
     destination_died = true;
     if
     :: destination.receiver == 1 ->
        destination.receiver = 2;
        destination.phase = PREPARED;
        destination.guest = EMPTY
     :: skip
     fi
  /* A cancel; or a Stop that is overdue, and may yet take effect; or a state that won't load. */
  :: fault(source.phase == OFFERED); abort_source(); cancelled = true
  :: fault(destination.phase == PREPARED); refuse(); cancelled = true; owes_a_start = false
  :: fault(source.stopping && source.stop_unread); /* the guest refuses to stop */
     source.stop_unread = false;
     abort_source();
     cancelled = true
  /* A controller gives any verdict at all: it has a bug, or an operator or a host has lied to it. */
  :: fault(source_is_active); hear_destination_dead()
  :: fault(destination_is_active); destination.source_called_dead = true
  :: fault(source.phase == COMMITTED || source.phase == KEPT); hear_completed(ever_finished)
  fi
}
