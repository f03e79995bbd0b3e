import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { number } from "../model/format";

const MORE_ROWS = 200;

interface Props<Row> {
  rows: Row[];
  keyOf: (row: Row) => string;
  columns: Record<string, (row: Row) => ComponentChildren>;
  empty: string;
  /** How many to show until more are asked for. */
  first?: number;
}

export function Table<Row>({ rows, keyOf, columns, empty, first = 50 }: Props<Row>) {
  const [shown, setShown] = useState(first);
  if (rows.length === 0) return <p class="empty">{empty}</p>;
  return (
    <div class="table">
      <table>
        <thead>
          <tr>
            {Object.keys(columns).map((name) => (
              <th scope="col">{name}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.slice(0, shown).map((row) => (
            <tr key={keyOf(row)}>
              {Object.values(columns).map((cell) => (
                <td>{cell(row)}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {rows.length > shown && (
        <button class="plain" onClick={() => setShown(shown + MORE_ROWS)}>
          Show more ({number(rows.length - shown)} hidden)
        </button>
      )}
    </div>
  );
}
