/* Bags of (connection, kind, page, value), from which messages are taken in any order. */
chan hellos = [CONNECTIONS] of { byte, mtype, byte, byte };
chan to_source = [9] of { byte, mtype, byte, byte };
chan to_destination = [10] of { byte, mtype, byte, byte };

byte dialled; /* connections are numbered from 1 */
byte broken;  /* a set: their messages may come late, or never */
byte on_worse_path; /* a set: those on the fallback network, or with small segments */
byte epoch_of[CONNECTIONS + 1];
byte receiver_of[CONNECTIONS + 1]; /* the control block that dialled */

inline send(bag, via, a_kind, a_page, a_value) {
  assert(nfull(bag));
  bag !! via, a_kind, a_page, a_value
}

#define holds(bag, a_kind, a_page) bag ?? [_, a_kind, a_page, _]
#define pick(bag, a_kind, a_page) holds(bag, a_kind, a_page) -> kind = a_kind; page = a_page

/* Takes the picked message in hand. Its kind is 0 if it was lost. */
inline receive(bag) {
  if
  :: bag ?? c, eval(kind), eval(page), value
  :: fault(true); bag ?? <c, eval(kind), eval(page), value> /* it will come again */
  fi;
  if
  :: has(broken, c) -> kind = 0
  :: skip
  fi
}
