export function groupBy<Item>(items: Iterable<Item>, keyOf: (item: Item) => string) {
  const groups = new Map<string, Item[]>();
  for (const item of items) {
    const key = keyOf(item);
    const group = groups.get(key);
    if (group) group.push(item);
    else groups.set(key, [item]);
  }
  return groups;
}

export const sum = <Item>(items: Item[], valueOf: (item: Item) => number) =>
  items.reduce((total, item) => total + valueOf(item), 0);

export const most = <Item>(items: Item[], valueOf: (item: Item) => number) =>
  items.reduce((highest, item) => Math.max(highest, valueOf(item)), 0);

/** Puts r2 before r10. */
export const byName = new Intl.Collator("en", { numeric: true }).compare;
