// Keeps the token in this browser tab, and passes it to a tab that the user opens on another manager.

const tokenKey = "treecast-token";
const signOutReasonKey = "treecast-sign-out-reason";
const tokenRequest = "treecast-token-request";

/** @returns {string | null} */
export function getToken() {
  return sessionStorage.getItem(tokenKey);
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(tokenKey, token);
}

export function removeToken() {
  sessionStorage.removeItem(tokenKey);
}

/** @param {string} reason text for the sign-in form, which may be empty */
export function signOut(reason) {
  if (getToken() === null) {
    return; // The page is reloading, and a request without the token must not replace the first reason.
  }
  removeToken();
  sessionStorage.setItem(signOutReasonKey, reason);
  location.reload();
}

/** @returns {string} the reason of the latest signOut, once */
export function takeSignOutReason() {
  const reason = sessionStorage.getItem(signOutReasonKey);
  sessionStorage.removeItem(signOutReasonKey);
  return reason ?? "";
}

/**
 * Opens the current view on another manager. Only that tab gets the token, once, and only while it shows that manager's page.
 * @param {string} address the host and port of a member of the cluster
 */
export function openManager(address) {
  const { origin } = new URL(`https://${address}`);
  const tab = window.open(`${origin}/${location.hash}`);
  window.addEventListener("message", function answerRequest(event) {
    if (tab && event.source === tab && event.origin === origin && event.data === tokenRequest) {
      window.removeEventListener("message", answerRequest);
      tab.postMessage({ token: getToken() }, origin);
    }
  });
}

/**
 * Asks the tab that called openManager, if there is one, for its token.
 * @param {(token: string) => void} acceptToken
 */
export function requestOpenerToken(acceptToken) {
  window.addEventListener("message", (event) => {
    if (window.opener && event.source === window.opener && typeof event.data?.token === "string" && getToken() === null) {
      acceptToken(event.data.token);
    }
  });
  window.opener?.postMessage(tokenRequest, "*");
}
