// Signs the user in and starts the dashboard.

import { checkToken } from "./api.js";
import { Dashboard } from "./dashboard.js";
import { getElement } from "./dom.js";
import { formatError } from "./format.js";
import { getToken, removeToken, requestOpenerToken, saveToken, takeSignOutReason } from "./token.js";

const signInForm = getElement("sign-in", HTMLFormElement);

function openDashboard() {
  signInForm.hidden = true;
  getElement("application").hidden = false;
  new Dashboard().startPolling();
}

/** @param {string} token */
function signIn(token) {
  signInForm.inert = true;
  saveToken(token);
  checkToken().then(openDashboard, (error) => {
    removeToken();
    signInForm.inert = false;
    signInForm.querySelector("input")?.focus();
    getElement("sign-in-error").textContent = formatError(error);
  });
}

if (getToken() === null) {
  signInForm.hidden = false;
  getElement("sign-in-error").textContent = takeSignOutReason();
  signInForm.querySelector("input")?.focus();
  signInForm.addEventListener("submit", (event) => {
    event.preventDefault();
    signIn(String(new FormData(signInForm).get("token")).trim());
  });
  requestOpenerToken(signIn);
} else {
  openDashboard();
}
