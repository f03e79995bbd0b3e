// Every button that changes the fleet is an Action. The page is redrawn at each poll, so a click
// may land on a button that the operator never aimed at. Such a click does nothing.

import { useLayoutEffect, useRef, useState } from "preact/hooks";

const REACTION_MS = 500; // a click this soon after a change was aimed before it
const WATCH_EVERY_MS = 100;
const SLACK_PX = 4; // less than the gap between any two buttons

interface Point {
  x: number;
  y: number;
}

/** Where the pointer was before its present move. A button hears of that move first. */
let pointer: Point | undefined;
addEventListener("pointermove", ({ clientX: x, clientY: y }) => (pointer = { x, y }));

/** Tells whether the pointer came to a button, or the button to the pointer. */
class Aim {
  private place?: Point;
  private placedAt = 0;
  private wasApproached = false;

  watch(button: Element) {
    const { x, y } = button.getBoundingClientRect(); // in the window, as the pointer is
    if (this.place && Math.hypot(x - this.place.x, y - this.place.y) <= SLACK_PX) return;
    this.place = { x, y };
    this.placedAt = performance.now();
    this.wasApproached = false;
  }

  approach(button: Element) {
    this.watch(button);
    this.wasApproached = true;
  }

  /** A pointer comes to a button only across its edge. A tremor on top of one is no aim. */
  notePointer(button: Element, from: Point | undefined) {
    const { left, right, top, bottom } = button.getBoundingClientRect();
    const wasOnIt = from && from.x >= left && from.x <= right && from.y >= top && from.y <= bottom;
    if (!wasOnIt) this.approach(button);
  }

  leave() {
    this.wasApproached = false;
  }

  isTrue(button: Element) {
    this.watch(button);
    return this.wasApproached && performance.now() - this.placedAt >= REACTION_MS;
  }
}

interface Props {
  /** An Action keeps its verb and its subject for life. Give another one another `key`. */
  act: () => Promise<unknown> | void;
  children: string;
  class?: string;
  disabled?: boolean;
}

const NOTES = {
  missed: "Nothing was sent, since this button has just moved. Check it, and press again.",
  waiting: "Waiting for the controller…",
};

export function Action({ act, children, ...looks }: Props) {
  const button = useRef<HTMLButtonElement>(null);
  const [aim] = useState(() => new Aim());
  const [state, setState] = useState<keyof typeof NOTES>();
  useLayoutEffect(() => {
    const watch = () => aim.watch(button.current!);
    watch();
    const timer = setInterval(watch, WATCH_EVERY_MS);
    return () => clearInterval(timer);
  }, []);
  const approach = () => aim.approach(button.current!);

  /** `detail` is 0 for a key, and 2 for the second half of a double click. */
  async function press({ detail }: MouseEvent) {
    if (detail > 1 || state === "waiting") return;
    if (detail === 1 && !aim.isTrue(button.current!)) {
      approach();
      return setState("missed");
    }
    setState("waiting");
    await act();
    setState(undefined);
  }

  return (
    <span class="action">
      <button
        {...looks}
        ref={button}
        type="button"
        aria-busy={state === "waiting"}
        onPointerMove={() => aim.notePointer(button.current!, pointer)}
        onPointerDown={({ pointerType }) => pointerType !== "mouse" && approach()}
        onPointerLeave={({ pointerType }) => pointerType === "mouse" && aim.leave()}
        onBlur={() => state === "missed" && setState(undefined)}
        onClick={press}
      >
        {children}
      </button>
      {state && <small role="alert">{NOTES[state]}</small>}
    </span>
  );
}
