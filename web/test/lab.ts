import { execFile } from "node:child_process";
import { resolve } from "node:path";
import { promisify } from "node:util";

export const ROOT = resolve(__dirname, "../..");
export const CHROMIUM = { executablePath: "/usr/bin/chromium" };
export const PATIENCE_MS = 90_000;

/** Runs a command of tests/lab/README.md on this test's own lab, and returns what it printed. */
export async function lab(...words: string[]) {
  const command = ["-m", "tests.lab", ...words, "--name", `browser${process.pid}`];
  return (await promisify(execFile)("/usr/bin/python3", command, { cwd: ROOT })).stdout;
}
