/* The leader's verdicts about one guest (src/core/fleet), while the guest moves from A to B and from B to
 * C. The hosts' protocol is reduced to its effects: ferry.pml checks that part. See README.md. */

/* A named assertion, as in ferry.pml. */
#define check(name, condition) assert(name || (condition))
hidden byte no_false_loss, no_false_completion, no_false_abort, lost_is_final,
            deletes_only_what_was_asked, no_false_conflict, deleted_stays_deleted,
            no_false_deletion, no_false_proof, tells_the_truth_in_the_end;

#define FIRST_ID 1
#define SECOND_ID 2
#define HOSTS 3
#define LAST 2
#define each(i) for (i : 0 .. LAST)

/* Generation g of the guest can exist only on host g, and move m goes from host m to host m + 1. */
#define NONE 0
#define RUNNING 1
#define FROZEN 2
#define INCOMING 3
#define SPLIT 4

/* ---- The world ---- */
byte image[HOSTS];
bit off[HOSTS];
bit ordered[LAST], started[LAST], finished[LAST];
bit offered[HOSTS]; /* the source has its move, and may commit */
bit namesake;       /* another guest of the same name, which runs on C */
bit namesake_made;
bit misled;         /* an operator has called a live host dead */
bit misled_lately;  /* and more than a backup rests on that */
byte faults;

#define can_run(h) (image[h] == RUNNING || image[h] == FROZEN && !started[h] && image[h + 1] == INCOMING || \
                    image[h] == FROZEN && image[h + 1] == SPLIT)
#define survives (can_run(0) || can_run(1) || image[2] == RUNNING)

/* ---- The store, and a backup of it ---- */
#define ALIVE 0
#define LOST 1
#define DELETING 2
#define DELETED 3
#define gone (store.life == DELETED)
#define IN_FLIGHT 1
#define COMPLETED 2
#define ABORTED 3
#define MOVE_LOST 4
#define IN_THIS_STORE 1
#define IN_A_BACKUP 2
typedef Records {
  byte life; byte place; byte move[LAST];
  byte declared[HOSTS]; /* where that host's death was recorded, if it was */
  bit is_old;           /* only a backup tells of the guest */
  bit vanished;         /* it is LOST, but may have been deleted since that backup */
  bit is_proven;        /* it is LOST on no operator's word, so a restore leaves it in no doubt */
  bit is_sought         /* it is DELETING, but may be on a host that no leader has heard since */
}
Records store, backup; /* the leader's status is its records, so `store` is both */

/* ---- What the leader has observed, in this term ---- */
#define UNHEARD 0
#define HEARD 1
#define REMEMBERED_DEAD 2
#define DEAD 3
byte liveness[HOSTS];
byte seen[HOSTS];   /* each host's image, by its last report */
bit fresh[HOSTS];   /* that report answers all that we have asked since */
bit tracked, vouched_for, deleting_here;
byte whole;         /* 1 + the latest generation known to have held every page */
bit listed[HOSTS];  /* that host's last report had a move out */
bit committed[LAST];

hidden byte i, m, was;
hidden byte held, frozen, expected, answered, resynced, moving, has_image, lives, accounted, beyond_hope;
hidden byte written_off, nothing_left, old_loss, old_absence, on_a_word;

#define heard_lately(h) (liveness[h] == HEARD && fresh[h])
#define runs(h) (seen[h] == RUNNING || seen[h] == SPLIT)
#define is_live(h) (runs(h) && !listed[h])
#define destination_gone(m) (liveness[m + 1] == DEAD || heard_lately(m + 1) && seen[m + 1] == NONE)
#define may_have_it(h) (!tracked || !vouched_for || h == store.place || \
                        h < LAST && store.move[h % LAST] == MOVE_LOST || h > 0 && store.move[(h + 1) % LAST] == MOVE_LOST)

/* Whatever is read from a backup is old, so the copy is marked as it is made. */
inline copy(from, to) {
  to.life = from.life; to.place = from.place; to.move[0] = from.move[0]; to.move[1] = from.move[1];
  to.is_old = from.life < DELETING; to.vanished = from.vanished; to.is_sought = from.is_sought;
  to.is_proven = from.is_proven;
  each(i) { to.declared[i] = (from.declared[i] -> IN_A_BACKUP : 0) };
  skip /* a d_step may not end with a loop */
}

inline note_started(g) {
  if
  :: g > store.place -> store.place = g; fresh[g] = (seen[g] != NONE && fresh[g])
  :: else
  fi
}

inline judge_move() {
  if
  :: store.place > m + 1 -> store.move[m] = NONE /* dropped */
  :: store.place == m + 1 && whole > m + 1 ->
     check(no_false_completion, finished[m]); store.move[m] = COMPLETED
  :: store.place <= m && seen[m] == RUNNING && fresh[m] && !listed[m] ->
     check(no_false_abort, !started[m]); store.move[m] = ABORTED
  :: else -> store.move[m] = IN_FLIGHT
  fi
}

/* The rules of decisions.cc, in their order. */
inline judge() {
  was = store.life;
  lives = seen[store.place] == RUNNING ||
          seen[store.place] == SPLIT && store.place > 0 && seen[store.place - 1] == FROZEN;
  moving = 0; expected = 0; held = 0; frozen = 0; has_image = 0; resynced = 1;
  for (m : 0 .. LAST - 1) {
    if
    :: store.move[m] == IN_FLIGHT || store.move[m] == MOVE_LOST && lives -> judge_move()
    :: else
    fi;
    moving = moving || store.move[m] == IN_FLIGHT;
    expected = expected || store.move[m] == IN_FLIGHT && !destination_gone(m)
  }
  each(i) {
    has_image = has_image || seen[i] != NONE;
    held = held || i >= store.place && seen[i] != NONE && seen[i] != FROZEN;
    /* A source whose destination is gone is told so, and from then on only keeps its image. */
    frozen = frozen || i >= store.place && seen[i] == FROZEN && !destination_gone(i);
    check(no_false_conflict, i == store.place || !is_live(i) || gone);
    resynced = resynced && (liveness[i] == HEARD || liveness[i] == DEAD)
  }
  answered = liveness[store.place] == DEAD || heard_lately(store.place);
  accounted = tracked && vouched_for || was == DELETING && (tracked || !store.is_sought) ||
              was == LOST || resynced;
  written_off = deleting_here && liveness[store.place] == REMEMBERED_DEAD &&
                store.declared[store.place] == IN_THIS_STORE;
  nothing_left = (answered || written_off) && !has_image && !moving;
  beyond_hope = answered && !held && !expected && !frozen && accounted;
  for (m : 0 .. LAST - 1) {
    store.move[m] = (store.move[m] == IN_FLIGHT && beyond_hope -> MOVE_LOST : store.move[m])
  }
  store.life = (gone || was == DELETING && nothing_left && accounted -> DELETED :
               (deleting_here -> DELETING :
               (lives -> ALIVE :
               (beyond_hope -> LOST : was))));
  old_loss = was == LOST && store.is_old && !store.vanished && !store.is_proven;
  old_absence = was == LOST && store.is_old && store.vanished;
  store.is_sought = store.life == DELETING && !tracked &&
                    (!accounted || old_loss && !resynced || old_absence && !resynced);
  store.is_old = store.is_old && store.life < DELETING && !tracked &&
                 (!has_image || old_loss && store.life == LOST ||
                  old_absence && store.life == LOST && !resynced);
  store.vanished = store.life == LOST && (was == LOST -> store.vanished : store.is_old);
  on_a_word = 0;
  each(i) { on_a_word = on_a_word || may_have_it(i) && (liveness[i] == UNHEARD || store.declared[i]) }
  store.is_proven = store.life == LOST && !store.vanished && (store.is_proven || beyond_hope && !on_a_word);
  check(no_false_proof, !store.is_proven || !survives);
  store.is_old = store.is_old && !(store.life == LOST && !store.vanished && (store.is_proven || resynced));
  /* After a resync, a loss is this store's own. */
  misled_lately = misled_lately || misled && resynced && store.life != ALIVE;
  check(no_false_deletion, !gone || was == DELETED || misled_lately || !survives);
  check(no_false_loss, store.life != LOST || misled || !survives);
  check(lost_is_final, was != LOST || store.life != ALIVE || misled)
}

/* The two guests have one name, and different ids. */
#define takes_namesake_for_it(h) (h == LAST && namesake && FIRST_ID == SECOND_ID)

/* The observer. */
inline report(h) {
  liveness[h] = HEARD; store.declared[h] = 0; fresh[h] = 1;
  seen[h] = (takes_namesake_for_it(h) -> RUNNING : image[h]);
  listed[h] = offered[h];
  if
  :: gone && runs(h) -> /* it was deleted as lost, or the store is old */
     check(deleted_stays_deleted, image[h] == RUNNING || image[h] == SPLIT);
     deleting_here = 0; store.life = ALIVE; store.place = h; tracked = 0; vouched_for = 0
  :: else
  fi;
  m = (listed[h] -> h : h - 1);
  if
  :: !gone && (listed[h] || seen[h] == INCOMING || seen[h] == SPLIT) && m + 1 >= store.place ->
     store.move[m] = (store.move[m] == NONE -> IN_FLIGHT : store.move[m]);
     note_started(m);
     whole = (whole > m -> whole : m + 1);
     if
     :: seen[h] == FROZEN && !committed[m] -> committed[m] = 1; fresh[m + 1] = 0
     :: else
     fi
  :: else
  fi;
  if
  :: runs(h) ->
     vouched_for = vouched_for && (store.place == h || h > 0 && store.move[h - 1] != NONE);
     note_started(h);
     tracked = tracked || store.place == h;
     whole = (seen[h] == RUNNING && whole <= h -> h + 1 : whole)
  :: else
  fi;
  judge()
}

inline note_death(h) {
  store.declared[h] = (store.declared[h] -> IN_THIS_STORE : 0);
  liveness[h] = DEAD; seen[h] = NONE; listed[h] = 0; judge()
}

inline elect() {
  each(i) {
    liveness[i] = (store.declared[i] -> REMEMBERED_DEAD : UNHEARD); seen[i] = NONE; fresh[i] = 0;
    listed[i] = 0
  }
  deleting_here = store.life == DELETING; /* the request is stored */
  tracked = 0; vouched_for = 1; whole = 0; committed[0] = 0; committed[1] = 0
}

#define at_rest(h) (store.life == ALIVE && store.place == h && seen[h] == RUNNING && !gone)
#define fault(guard) d_step { faults < FAULTS && (guard) -> faults++;

/* A move, from the leader's order to the freeing of the source's image. The destination is called
 * only once the source has listed the move. */
#define move(m) \
  :: d_step { at_rest(m) && liveness[m + 1] == HEARD && !ordered[m] -> \
       ordered[m] = 1; store.move[m] = IN_FLIGHT; fresh[m] = 0; fresh[m + 1] = 0; \
       offered[m] = image[m] == RUNNING; listed[m] = offered[m]; \
       image[m + 1] = (offered[m] && !off[m + 1] -> INCOMING : NONE) } \
  :: d_step { image[m] == RUNNING && image[m + 1] == INCOMING -> image[m] = FROZEN } \
  :: d_step { image[m] == FROZEN && image[m + 1] == INCOMING -> \
       check(no_false_abort, store.move[m] != ABORTED); image[m + 1] = SPLIT; started[m] = 1 } \
  :: d_step { image[m] == FROZEN && image[m + 1] == SPLIT -> image[m + 1] = RUNNING; finished[m] = 1 } \
  :: d_step { image[m] == FROZEN && finished[m] -> image[m] = NONE; offered[m] = 0 } \
  :: d_step { image[m] == RUNNING && image[m + 1] == NONE && offered[m] -> offered[m] = 0 } \
  :: d_step { image[m] == NONE && !off[m] && (image[m + 1] == INCOMING || image[m + 1] == SPLIT) -> \
       image[m + 1] = NONE }

#define host(h) \
  :: d_step { !off[h] -> report(h) } \
  :: d_step { off[h] && liveness[h] != DEAD -> note_death(h) } /* the power probe */ \
  :: d_step { off[h] -> off[h] = 0 } \
  :: d_step { (deleting_here && seen[h] != NONE || store.life >= DELETING && image[h] == FROZEN) && \
              !off[h] && \
              (image[h] != FROZEN || image[(h + 1) % HOSTS] == NONE) -> \
       check(deletes_only_what_was_asked, !takes_namesake_for_it(h)); \
       image[h] = NONE; offered[h] = 0 } \
  :: fault(!off[h]) off[h] = 1; image[h] = NONE; offered[h] = 0; \
       namesake = namesake && h != LAST } \
  :: fault(liveness[h] != DEAD) misled = misled || !off[h]; misled_lately = misled_lately || !off[h]; \
       store.declared[h] = IN_THIS_STORE; note_death(h) }

#define knows(h) (!off[h] && heard_lately(h) && seen[h] == image[h])
#define is_calm (knows(0) && knows(1) && knows(2) && !gone && store.life != DELETING)

active proctype world() {
  image[0] = RUNNING; vouched_for = 1;
  do
  move(0)
  move(1)
  host(0)
  host(1)
  host(2)
  :: d_step { copy(store, backup) }
  :: fault(true) elect() }
  /* The code does not seek a guest whose backup has it as deleted: see README.md. */
  :: fault(true) copy(backup, store); elect();
       misled_lately = misled && store.life >= DELETING }
  /* The operator deletes the guest, and then uses its name again. */
  :: d_step { !gone && !deleting_here && store.move[0] != IN_FLIGHT && store.move[1] != IN_FLIGHT ->
       deleting_here = 1; judge(); judge() } /* a guest whose status changes is judged again */
  :: d_step { gone && !namesake_made && !off[LAST] -> namesake = 1; namesake_made = 1 }
  :: d_step { is_calm && (image[0] == RUNNING || image[1] == RUNNING || image[2] == RUNNING) ->
       check(tells_the_truth_in_the_end, store.life == ALIVE && image[store.place] == RUNNING) }
  :: d_step { is_calm && image[0] == NONE && image[1] == NONE && image[2] == NONE ->
       check(tells_the_truth_in_the_end, store.life == LOST) }
  od
}
