// The token lives only as long as the tab, and never stays in an address that might be shared.

const KEY = "ferry-token";

export const token = () => sessionStorage.getItem(KEY);

export function setToken(secret: string | null) {
  if (secret) sessionStorage.setItem(KEY, secret);
  else sessionStorage.removeItem(KEY);
}

/** Signs in with an address that ends in `#token=SECRET`, as the lab prints. */
export function takeTokenFromAddress(): boolean {
  const secret = location.hash.match(/^#token=(.+)$/)?.[1];
  if (!secret) return false;
  setToken(secret);
  history.replaceState(null, "", "#/");
  return true;
}
