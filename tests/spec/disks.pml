/* The sixth promise: one move of a guest's disk, with a loss of power on either host at any step.
 * Each option of a *_step is one atomic step. README.md says what is checked, and what is not.
 * The guest's memory is left to ferry.pml: here a guest that has started has all of it. */

#define BLOCKS 2
#define EVERY_BLOCK 3

mtype = { ARRIVING, CURRENT, LEAVING, SET_ASIDE };                 /* a mark, which is durable */
mtype = { OFFERED, COMMITTED, COMPLETED, ABORTED, PREPARED, LOADING, STARTED, REFUSED, DEAD };

#define check(name, condition) assert(name || (condition))
hidden byte loses_no_confirmed_write, one_copy_is_current, starts_on_its_last_write,
            moves_unless_prevented;

/* For the checks alone. A block's value is the number of its writes, and 0 is garbage. */
byte latest[BLOCKS] = 1;
byte confirmed[BLOCKS] = 1;
byte writes_to_come = 3;
byte faults_left = FAULTS;
bool prevented;

typedef Copy {
  byte cache[BLOCKS];   /* what a read gives */
  byte platter[BLOCKS]; /* what outlasts a loss of power */
  mtype mark;
  mtype phase;
  bool runs
}
Copy src, dst;

/* The source's guest has the rounds, so they outlast its agent. */
byte open_round, open_bits, closed_bits;
/* The source's agent. */
bool in_round, is_last, is_whole;
byte sent_round, sent_to;
/* One span on its way. A value of 0 means that its block has not changed. */
bool has_span;
byte span_value;
/* The destination's note, which outlasts its agent, and how far that agent has written. */
byte noted_round, noted_from, written_to;

#define differs(a, b) (a[0] != b[0] || a[1] != b[1])
#define has_confirmed(copy) (copy.platter[0] >= confirmed[0] && copy.platter[1] >= confirmed[1])
#define assign(a, b) a[0] = b[0]; a[1] = b[1]

#define write_block(copy, b) writes_to_come--; latest[b]++; copy.cache[b] = latest[b]

inline block_step(b) {
  if
  :: src.runs && writes_to_come > 0 -> write_block(src, b); open_bits = open_bits | (1 << b)
  :: dst.runs && writes_to_come > 0 -> write_block(dst, b)
  /* A kernel writes back whatever it likes. */
  :: src.cache[b] != src.platter[b] -> src.platter[b] = src.cache[b]
  :: dst.cache[b] != dst.platter[b] -> dst.platter[b] = dst.cache[b]
  fi
}

/* A flush saves the writes that this host has had. What the guest wrote before its move must have
 * been synced by the move. */
byte at_the_start[BLOCKS];
inline flush_on_destination(b) {
  if
  :: latest[b] != at_the_start[b] -> dst.platter[b] = dst.cache[b]
  :: else -> skip
  fi
}

inline guest_step() {
  if
  :: block_step(0)
  :: block_step(1)
  :: src.runs && differs(confirmed, latest) ->
     assign(src.platter, src.cache); assign(confirmed, latest)
  :: dst.runs && differs(confirmed, latest) ->
     flush_on_destination(0); flush_on_destination(1); assign(confirmed, latest)
  fi
}

/* Its grace period may be over at once. */
#define set_aside(copy) \
  copy.mark = SET_ASIDE; copy.cache[0] = 0; copy.cache[1] = 0; assign(copy.platter, copy.cache)

inline forget_the_stop() { is_last = false; is_whole = false }

inline lose_the_channel() {
  in_round = false; sent_round = 0; sent_to = 0;
  has_span = false; span_value = 0;
  written_to = noted_from;
  forget_the_stop();
  src.runs = src.runs || src.phase == OFFERED
}

inline source_step() {
  if
  /* The code also makes empty rounds while the guest runs. They change nothing. */
  :: src.phase == OFFERED && dst.phase == PREPARED && !in_round && !is_whole &&
     (noted_round == 0 || noted_round != open_round || open_bits != 0 || !src.runs) ->
     if
     :: noted_round == open_round ->
        closed_bits = (noted_round == 0 -> EVERY_BLOCK : open_bits); open_bits = 0; open_round++
     :: else -> skip /* it was closed for an earlier channel */
     fi;
     in_round = true; sent_round = noted_round; sent_to = noted_from;
     is_last = !src.runs && open_bits == 0
  :: src.phase == OFFERED && in_round && sent_to < BLOCKS && !has_span ->
     has_span = true;
     span_value = (((closed_bits >> sent_to) & 1) == 1 -> src.cache[sent_to] : 0);
     sent_to++
  :: src.phase == OFFERED && in_round && noted_round > sent_round ->
     in_round = false; is_whole = is_last
  :: src.phase == OFFERED && src.mark == CURRENT && noted_round > 0 -> src.mark = LEAVING
  :: src.phase == OFFERED && src.runs && src.mark == LEAVING -> src.runs = false
  :: src.phase == OFFERED && !src.runs && is_whole -> src.phase = COMMITTED
  :: (src.phase == OFFERED || src.phase == COMMITTED) && dst.phase == REFUSED &&
     dst.mark != CURRENT ->
     src.phase = ABORTED; src.runs = true
  :: src.phase == OFFERED && dst.phase == DEAD -> src.phase = ABORTED; src.runs = true
  :: src.phase == ABORTED && src.mark == LEAVING -> src.mark = CURRENT
  :: src.phase == COMMITTED && dst.phase == STARTED -> src.phase = COMPLETED
  :: src.phase == COMPLETED && src.mark == LEAVING -> set_aside(src)
  fi
}

inline destination_step() {
  if
  :: dst.phase == PREPARED && has_span ->
     dst.cache[written_to] = (span_value == 0 -> dst.cache[written_to] : span_value);
     written_to++; has_span = false; span_value = 0
  :: dst.phase == PREPARED && written_to > noted_from ->
     assign(dst.platter, dst.cache); /* the sync, before the note */
     noted_from = written_to;
     if
     :: noted_from == BLOCKS -> noted_round++; noted_from = 0; written_to = 0
     :: else -> skip
     fi
  :: dst.phase == PREPARED && src.phase == COMMITTED -> dst.phase = LOADING
  :: dst.phase == LOADING && dst.mark == ARRIVING -> dst.mark = CURRENT
  :: dst.phase == LOADING && dst.mark == CURRENT ->
     dst.phase = STARTED; dst.runs = true; assign(at_the_start, latest);
     check(starts_on_its_last_write, !differs(dst.cache, latest))
  :: dst.phase == REFUSED && dst.mark == CURRENT -> dst.mark = ARRIVING
  :: dst.mark == ARRIVING && (dst.phase == DEAD || src.phase == ABORTED) -> set_aside(dst)
  fi
}

#define lose_power(copy) \
  copy.phase = DEAD; copy.runs = false; assign(copy.cache, copy.platter); prevented = true; \
  lose_the_channel()

#define fault(condition) faults_left > 0 && (condition) -> faults_left--

inline fault_step() {
  if
  /* A cut, a hung stream, or a crash of either agent. */
  :: fault(src.phase == OFFERED) -> lose_the_channel()
  /* The last round is late, and the handover is put off. */
  :: fault(src.phase == OFFERED && !src.runs) -> src.runs = true; forget_the_stop()
  /* A full disk, a failed sync, or a state that won't load. */
  :: fault(dst.phase == PREPARED || dst.phase == LOADING) -> dst.phase = REFUSED; prevented = true
  :: fault(src.phase != DEAD) -> lose_power(src)
  :: fault(dst.phase != DEAD) -> lose_power(dst)
  fi
}

/* The destination's copy is the true one exactly if it is marked CURRENT. */
inline check_the_copies() {
  check(loses_no_confirmed_write, (dst.mark == CURRENT -> has_confirmed(dst) : has_confirmed(src)));
  check(one_copy_is_current, src.mark != CURRENT || dst.mark != CURRENT)
}

active proctype move() {
  d_step {
    assign(src.cache, latest); assign(src.platter, latest);
    src.mark = CURRENT; src.phase = OFFERED; src.runs = true;
    dst.mark = ARRIVING; dst.phase = PREPARED
  };
  do
  :: atomic {
       if
       :: guest_step()
       :: source_step()
       :: destination_step()
       :: fault_step()
       :: timeout ->
          check(moves_unless_prevented, prevented || (dst.runs && src.mark == SET_ASIDE)); break
       fi;
       check_the_copies()
     }
  od
}
