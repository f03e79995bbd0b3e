/* src/core/migration/source.cc, source_channel.cc and page_server.cc. */

typedef Source {
  /* The guest and its control block. */
  mtype guest = RUNNING;
  bool stop_unread; /* commands in its socket, which outlast the agent that sent them */
  bool run_unread;
  byte memory[MAX_PAGES] = 1;
  byte dirty;
  bool run_mark; /* an operator has resumed it */
  byte copied;
  byte unprotected = ALL * DIGESTS; /* a write sets no bit, but the next scan finds these pages */
  mtype phase = OFFERED;
  byte receiver;
  byte epoch;
  /* What dies with the agent. */
  byte connection;
  mtype channel = DOWN;
  bool stopping;
  bool proving; /* the guest has stopped, and the commit waits for the pong */
  byte ping;    /* the stamp of the one that is unanswered, or 0 */
  byte early_state; /* the number of the latest stop, if its state was sent on this channel */
  byte cleared_in[MAX_PAGES]; /* the latest pass whose fetch has cleared the page's dirty bit */
  byte fresh;             /* the destination has no copy, and none is on its way */
  byte single;            /* one copy has been made since */
  byte digest[MAX_PAGES]; /* of that copy, once it has been read */
  byte seen[MAX_PAGES];   /* what a comparison has read, until its result is in */
  bool start_sent
}
Source source;
bool source_host_answers = true;
byte half_written; /* pages that the guest is in the middle of writing */

#define source_is_active (source.phase == OFFERED || source.phase == COMMITTED)
#define source_admits(c) (source.channel != DOWN && epoch_of[c] == source.epoch)

inline close_source_channel() {
  add(broken, source.connection);
  source.connection = 0;
  source.channel = DOWN;
  source.proving = false;
  source.ping = 0;
  source.early_state = 0;
  source.cleared_in[0] = 0;
  source.cleared_in[1] = 0;
  source.start_sent = false
}

inline end_source(next) {
  source.phase = next;
  if
  :: source.channel != DOWN && next != KEPT ->
     send(to_destination, source.connection, SourceGone, 0, 0)
  :: else
  fi;
  close_source_channel()
}

inline abort_source() {
  end_source(ABORTED);
  source.stopping = false
}

inline complete_source() {
  end_source(COMPLETED);
  check(frees_only_what_has_arrived, ever_finished);
  source.guest = GONE
}

/* The proof comes with FINISHED, and with nothing else. */
inline hear_status(heard) {
  if
  :: heard == REFUSED -> abort_source()
  :: heard == FINISHED && source.phase == COMMITTED -> complete_source()
  :: else
  fi
}

inline commit() {
  check(commits_only_on_the_best_path, !has(on_worse_path, source.connection));
  check(commits_only_on_a_proved_path, crossed_since_the_stop);
  crossed_since_the_stop = false;
  source.phase = COMMITTED;
  ever_committed = true
}

/* A pong that comes late only lets the next attempt begin. */
inline hear_pong() {
  if
  :: source.proving && !source.run_mark -> commit()
  :: else
  fi;
  source.proving = false;
  source.ping = 0
}

inline forget_digest(p) {
  remove(source.single, p);
  source.digest[p] = 0
}

inline begin_copy(p) {
  remove(source.dirty, p);
  source.fresh = source.fresh | (DIGESTS << p)
}

/* Of two copies, nobody knows which one the destination has kept. */
inline count_copy(p) {
  forget_digest(p);
  if
  :: has(source.fresh, p) -> add(source.single, p)
  :: else
  fi;
  remove(source.fresh, p)
}

inline read_provisional(p) {
  if
  :: has(source.single, p) && source.digest[p] == 0 -> source.digest[p] = source.memory[p]
  :: else
  fi;
  send(to_destination, c, Hybrid, p, pair(source.memory[p], value))
}

#define is_comparing (source.seen[0] != 0 || source.seen[1] != 0)

/* A page may be compared whenever it is dirty, protected or not. No scan protects it between the
 * reading and the result, or a write in between would be forgotten. */
inline digest_step(p) {
  if
  :: source.phase == OFFERED && has(source.dirty, p) && source.digest[p] == source.memory[p] &&
     source.seen[p] == 0 && !source.stop_unread && !source.proving ->
     source.seen[p] = source.memory[p]
  :: source.seen[p] != 0 ->
     if
     :: source.phase == OFFERED && source.digest[p] == source.seen[p] -> remove(source.dirty, p)
     :: else
     fi;
     source.seen[p] = 0
  :: source.phase == OFFERED && has(source.unprotected, p) && source.seen[p] == 0 &&
     source.guest == RUNNING && source.copied != 0 ->
     add(source.dirty, p);
     remove(source.unprotected, p)
  fi
}

/* The dirty bit is cleared before the first read, and again for the first fetch of each later pass,
 * whose number is the fetch's value. The read waits for room in the socket. */
inline copy_provisional(p) {
  if
  :: value > source.cleared_in[p] -> begin_copy(p); source.cleared_in[p] = value
  :: else
  fi;
  if
  :: !has(source.copied, p) -> begin_copy(p); add(source.copied, p)
  :: else
  fi;
  count_copy(p);
  if
  :: to_source ?? [eval(c), Unread, eval(p), eval(value)]
  :: else -> send(to_source, c, Unread, p, value)
  fi
}

#define good_copies (source.copied & ~source.dirty)

/* The commit does not wait for the residue here, since its time may run out at any step. */
inline send_residue_if_it_fits() {
  if
  :: HYBRID && source.channel == READY ->
     source.channel = PROCEEDING;
     source.early_state = source.ping;
     send(to_destination, source.connection, Residue, 0, pair(ALL & ~good_copies, source.ping))
  :: source.early_state = 0
  fi
}

/* A hello that would be ignored stays put, and stands for endless redials. */
#define is_stranger(n) (source.receiver != 0 && source.receiver != receiver_of[n])
#define keeps_silent(n) !source_host_answers
#define pick_hello(n) holds(hellos, Hello, n) && !(keeps_silent(n)) -> kind = Hello; page = n

inline source_takes_a_hello() {
  if
  :: pick_hello(1)
  :: pick_hello(2)
  :: pick_hello(3)
  :: pick_hello(4)
  :: pick_hello(5)
  :: pick_hello(6)
  :: pick_hello(7)
  fi;
  receive(hellos);
  if
  :: kind == Hello && source.phase == KEPT && !is_stranger(c) -> source.phase = COMMITTED
  :: else
  fi;
  if
  :: kind == Hello && (!source_is_active || is_stranger(c)) ->
     send(to_destination, c, SourceGone, 0, 0)
  :: kind == Hello && source_is_active && !is_stranger(c) && epoch_of[c] > source.epoch ->
     close_source_channel();
     source.receiver = receiver_of[c];
     source.epoch = epoch_of[c];
     source.connection = c;
     source.channel = AGREED;
     hear_status(value);
     if
     :: source_is_active -> send(to_destination, c, Welcome, 0, 0)
     :: else
     fi
  :: else
  fi
}

inline source_takes_a_message() {
  if
  :: pick(to_source, Status, 0)
  :: pick(to_source, Ready, 0)
  :: pick(to_source, Pong, 0)
  :: pick(to_source, DirtySync, 0)
  :: pick(to_source, FetchPrecopy, 0)
  :: pick(to_source, FetchPrecopy, 1)
  :: pick(to_source, Unread, 0)
  :: pick(to_source, Unread, 1)
  :: pick(to_source, FetchFinal, 0)
  :: pick(to_source, FetchFinal, 1)
  fi;
  receive(to_source);
  if
  :: kind == Status -> hear_status(value)
  :: kind == Ready -> source.channel = READY
  :: kind == Pong && value == source.ping -> hear_pong()
  :: kind == DirtySync -> send(to_destination, c, Good, 0, good_copies)
  :: kind == FetchPrecopy -> copy_provisional(page)
  :: kind == Unread -> read_provisional(page)
  :: kind == FetchFinal -> send(to_destination, c, Final, page, source.memory[page])
  :: else
  fi
}

inline source_step() {
  if
  :: source_takes_a_hello()
  :: source_takes_a_message()
  :: digest_step(0)
  :: digest_step(1)
  :: source.phase == OFFERED && source.channel == AGREED && !source.stopping &&
     !has(on_worse_path, source.connection) ->
     source.channel = PROCEEDING;
     send(to_destination, source.connection, Proceed, 0, 0)
  /* A pre-copy phase may be cut short at any moment after its first page. */
  :: source.phase == OFFERED && !source.stopping && source.ping == 0 && !is_comparing &&
     (source.channel == READY || (source.copied != 0 && source.channel == PROCEEDING)) ->
     source.run_mark = false;
     source.stop_unread = true;
     source.stopping = true
  :: !is_comparing && source.stopping && !source.stop_unread ->
     source.stopping = false;
     if
     :: source.phase == OFFERED && (source.channel == PROCEEDING || source.channel == READY) ->
        source.proving = true;
        source.ping = faults_left + 1; /* for a clock: a fault lies between any two attempts */
        last_stop = HYBRID * source.ping;
        send_residue_if_it_fits();
        send(to_destination, source.connection, Ping, 0, source.ping)
     :: else
     fi
  :: source.phase == COMMITTED && source.channel != DOWN && !source.start_sent ->
     source.start_sent = true;
     send(to_destination, source.connection, Start, 0,
          pair(HYBRID && good_copies == ALL, source.early_state))
  /* The supervisor goes by the record and the guest's status, and remembers nothing. */
  :: source.guest == STOPPED && !source.run_unread && !source.stopping && !source.proving &&
     (source.phase == OFFERED || source.phase == ABORTED) -> source.run_unread = true
  :: source.channel != DOWN && has(broken, source.connection) -> close_source_channel()
  fi
}

inline restart_source_agent() {
  close_source_channel();
  source.fresh = 0;
  forget_digest(0);
  forget_digest(1);
  source.seen[0] = 0;
  source.seen[1] = 0;
  source.stopping = false
}
