import { type ApiError, MISTYPED_TOKEN } from "../api/client";
import { Panel, Problem } from "../parts/basics";

export function SignIn({
  refusal,
  onToken,
}: {
  refusal?: ApiError;
  onToken: (secret: string) => void;
}) {
  function submit(event: SubmitEvent) {
    event.preventDefault();
    onToken(String(new FormData(event.target as HTMLFormElement).get("token")).trim());
  }
  return (
    <main class="sign-in">
      <Panel
        title={
          <>
            <img src="/icon.svg" alt="" /> Ferry
          </>
        }
      >
        <form class="stack" onSubmit={submit}>
          {refusal && (
            <Problem>
              {refusal.message === MISTYPED_TOKEN
                ? MISTYPED_TOKEN
                : "The controller does not know that token."}
            </Problem>
          )}
          <label>
            Token
            <input name="token" type="password" required ref={(input) => input?.focus()} />
          </label>
          <small>
            A viewer's token shows everything. An operator's also starts and steers jobs. Only this
            tab keeps it.
          </small>
          <button class="primary">Sign in</button>
        </form>
      </Panel>
    </main>
  );
}
