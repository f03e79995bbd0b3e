import { render } from "preact";
import { takeTokenFromAddress } from "./api/token";
import { App } from "./App";
import "./styles/theme.css";
import "./styles/layout.css";
import "./styles/figures.css";
import "./styles/fleet.css";

takeTokenFromAddress();
render(<App />, document.getElementById("app")!);
