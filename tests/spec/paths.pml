/* The sixth promise for a real VM's file: its path, its link in the copy's folder, and its mark.
 * The blocks are left to disks.pml: here the destination's file is whole from the commit on.
 * README.md says what is checked. */

mtype = { UNMARKED, ARRIVING, CURRENT, LEAVING, SET_ASIDE, KEPT };
/* A guest. ENDED has only its image, and LAUNCHED is one that an old store has ordered again. */
mtype = { RUNS, COMMITTED, ENDED, LAUNCHED, WAITS, LOADS, STARTED, REFUSED, GONE };

#define check(name, condition) assert(name || (condition))
hidden byte keeps_a_true_file, gives_no_stale_file_a_path, hides_stale_files, shows_the_true_file;

typedef Copy {
  mtype mark;
  bool has_path;
  bool has_link;
  bool is_stale;
  bool is_withdrawn; /* as its mark says */
  mtype guest;
  mtype next         /* the mark that its agent is about to write, after it has moved the path */
}
Copy src, dst;

byte faults_left = FAULTS;
mtype known;    /* the source's agent: what its copy is to become */
bool has_heard; /* of the start */
bool has_given_up; /* since the destination was called dead, rightly or not */
bool has_proof; /* the leader */
bool was_refused;
bool is_deleted;

#define src_has_user (src.guest == RUNS || src.guest == COMMITTED)
#define is_idle(copy) (copy.next == 0)

#define give_path(copy) \
  check(gives_no_stale_file_a_path, !copy.is_stale); copy.has_path = copy.has_link
#define withdraw(copy, state) copy.has_path = false; copy.next = state
#define unmark(copy) copy.mark = UNMARKED; copy.has_link = false
#define note(copy) \
  copy.mark = copy.next; copy.is_withdrawn = copy.next != CURRENT; copy.next = 0

inline move_step() {
  if
  :: dst.guest == WAITS && dst.mark == ARRIVING && !dst.has_path -> dst.has_path = true
  :: src.guest == RUNS && src.mark == CURRENT && dst.guest == WAITS && dst.has_path ->
     src.mark = LEAVING
  :: src.guest == RUNS && src.mark == LEAVING && dst.guest == WAITS ->
     src.guest = COMMITTED; dst.is_stale = false; dst.guest = LOADS
  :: dst.guest == LOADS && dst.mark == ARRIVING -> dst.mark = CURRENT
  :: dst.guest == LOADS && dst.mark == CURRENT -> dst.guest = STARTED; src.is_stale = true
  :: dst.guest == STARTED && src.guest == COMMITTED && !has_heard -> has_heard = true
  :: dst.guest == STARTED -> dst.guest = RUNS; has_proof = true
  :: (src.guest == COMMITTED || src.guest == ENDED) && has_proof ->
     src.guest = GONE; known = SET_ASIDE
  :: dst.guest == REFUSED && dst.mark == CURRENT -> dst.mark = ARRIVING
  /* A refused guest whose source has died is kept until it is deleted. */
  :: dst.guest == REFUSED && dst.mark == ARRIVING && (src.guest != GONE || is_deleted) ->
     dst.guest = GONE; was_refused = true
  :: dst.guest == WAITS && src.guest == GONE -> dst.guest = GONE; was_refused = true
  :: src.guest == COMMITTED && was_refused -> src.guest = RUNS; dst.is_stale = true;
     check(shows_the_true_file, src.has_path || has_given_up)
  :: src.guest == ENDED && was_refused -> src.guest = GONE; known = CURRENT
  :: (dst.guest == WAITS || dst.guest == LOADS) && (src.guest == GONE || src.guest == LAUNCHED) ->
     dst.guest = REFUSED
  :: src.guest == LAUNCHED -> src.guest = GONE
  fi
}

/* DiskCopies and Pools. */
inline agent_step() {
  if
  :: !is_idle(src) -> note(src)
  :: !is_idle(dst) -> note(dst)
  :: is_idle(src) && src.mark == LEAVING && !src.is_withdrawn &&
     (!src_has_user || has_heard || (has_given_up && src.guest == COMMITTED)) ->
     withdraw(src, LEAVING)
  :: is_idle(src) && src.mark == LEAVING && !src_has_user && known == SET_ASIDE ->
     withdraw(src, SET_ASIDE)
  :: is_idle(src) && src.mark == LEAVING && !src_has_user && known == CURRENT ->
     give_path(src); src.next = CURRENT
  :: is_idle(src) && src.mark == LEAVING && src.guest == GONE && known == 0 && is_deleted ->
     withdraw(src, KEPT)
  :: is_idle(src) && src.mark == CURRENT && !src_has_user -> unmark(src)
  :: is_idle(src) && (src.mark == CURRENT || src.mark == LEAVING) && src_has_user &&
     src.guest != COMMITTED && dst.guest == GONE ->
     if
     :: src.mark == LEAVING -> give_path(src)
     :: else -> skip
     fi;
     unmark(src)
  :: is_idle(dst) && dst.mark == ARRIVING && dst.guest == REFUSED && !dst.is_withdrawn ->
     withdraw(dst, ARRIVING)
  :: is_idle(dst) && dst.mark == ARRIVING && dst.guest == GONE -> withdraw(dst, SET_ASIDE)
  :: dst.mark == CURRENT && (dst.guest == RUNS || (dst.guest == GONE && is_deleted)) -> unmark(dst)
  /* The grace period may be over at once. */
  :: src.mark == SET_ASIDE && src.has_link -> src.has_link = false
  :: dst.mark == SET_ASIDE && dst.has_link -> dst.has_link = false
  fi
}

/* A destination with no mark may have had the guest, so only its own refusal shows otherwise. */
inline leader_step() {
  if
  :: src.guest == COMMITTED && dst.guest == GONE && !has_given_up -> has_given_up = true
  :: src.mark == LEAVING && src.guest == GONE && known == 0 && has_proof -> known = SET_ASIDE
  :: src.mark == LEAVING && src.guest == GONE && known == 0 && was_refused &&
     dst.mark != CURRENT && dst.mark != ARRIVING -> known = CURRENT
  fi
}

#define fault(condition) faults_left > 0 && (condition) -> faults_left--

inline fault_step() {
  if
  /* A loss of power, and a crash of the agent alone. */
  :: fault(true) -> src.guest = GONE; src.next = 0; known = 0; has_heard = false
  :: fault(true) -> dst.guest = GONE; dst.next = 0; has_proof = false
  :: fault(true) -> src.next = 0; known = 0; has_heard = false
  :: fault(true) -> dst.next = 0
  :: fault(dst.guest == WAITS || dst.guest == LOADS) -> dst.guest = REFUSED
  :: fault(src.guest == COMMITTED) -> src.guest = ENDED
  :: fault(src.guest == COMMITTED) -> has_given_up = true
  :: fault(src.guest == GONE) -> src.guest = LAUNCHED
  :: fault(src.guest == GONE && (dst.guest == GONE || dst.guest == REFUSED)) -> is_deleted = true
  fi
}

#define is_kept(copy) \
  (!copy.is_stale && (copy.has_path || copy.has_link) && copy.mark != SET_ASIDE && \
   copy.mark != ARRIVING)
#define is_exposed(copy) (copy.is_stale && copy.has_path)

active proctype move() {
  d_step {
    src.mark = CURRENT; src.has_path = true; src.has_link = true; src.guest = RUNS;
    dst.mark = ARRIVING; dst.has_link = true; dst.is_stale = true; dst.guest = WAITS
  };
  do
  :: atomic {
       if
       :: move_step()
       :: agent_step()
       :: leader_step()
       :: fault_step()
       :: timeout ->
          check(hides_stale_files, !is_exposed(dst) && !is_exposed(src));
          check(shows_the_true_file,
                src.has_path || dst.has_path || src.mark == LEAVING || src.mark == KEPT);
          break
       fi;
       check(keeps_a_true_file, is_kept(src) || is_kept(dst))
     }
  od
}
