// Shows the form of one change, previews it and sends it. Each change has its own
// dialog element, so the late answer to one request cannot alter the form of another.

import { ApiError, hasStatus, isRejection, sendChange } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { createFields, parseTexts, readTexts } from "./fields.js";
import { formatError, joinParts, localizeTimes } from "./format.js";

/** @typedef {import("./fields.js").Values} Values */

/**
 * @template T the response
 * @typedef {object} ChangeForm
 * @property {string} title
 * @property {string} submitLabel
 * @property {string} [explanation]
 * @property {import("./fields.js").Field[]} [fields]
 * @property {Values} [values] the initial values of the fields
 * @property {boolean} [omitsUnchanged] whether buildChange gets only the fields that the user has edited
 * @property {(values: Values, preview: T | null) => import("./api.js").Change} buildChange preview is the dry run that the form shows, if any
 * @property {(response: T) => string} [describePreview] adds a button for a dry run
 * @property {boolean} [requiresPreview] whether the user must see the dry run of the current values first
 * @property {(response: T) => string} [describeResult] text, unless empty, for a notice that stays until the user dismisses it
 * @property {(response: T) => void} [handleSuccess] is called only if the dialog is still open
 */

/** The type of the event that the window gets after each successful change. */
export const changeEventType = "treecast-change";

/** @template T */
export class ChangeDialog {
  #options;
  #fields;
  #initialTexts;
  #dialog = document.createElement("dialog");
  #form = Object.assign(document.createElement("form"), { className: "card" });
  #fieldset = Object.assign(document.createElement("fieldset"), { className: "columns" });
  #result = Object.assign(document.createElement("p"), { role: "alert", tabIndex: -1 });
  #submitButton = Object.assign(document.createElement("button"), { value: "submit", className: "primary" });
  #previewButton = Object.assign(document.createElement("button"), { value: "preview", textContent: "Preview" });
  #closeButton = Object.assign(document.createElement("button"), { value: "close", type: "button", textContent: "Cancel" });
  /** Counts edits and requests. A preview is shown only if neither has happened since it was requested. */
  #revision = 0;
  /** @type {T | null} */
  #preview = null;
  /** Becomes true once a preview has turned out to be outdated. */
  #requiresPreview;

  /** @param {ChangeForm<T>} options */
  constructor(options) {
    this.#options = options;
    this.#requiresPreview = Boolean(options.requiresPreview);
    this.#fields = options.fields ?? [];
    this.#fieldset.append(...createFields(this.#fields, options.values ?? {}));
    this.#submitButton.textContent = options.submitLabel;
    this.#previewButton.hidden = !options.describePreview;
    // In a confirmation, a second press of Enter must not make the change.
    this.#closeButton.autofocus = this.#fields.length === 0;
    this.#form.append(
      createElement("h2", [options.title]), createElement("p", [options.explanation ?? ""], "muted"), this.#fieldset, this.#result,
      createElement("div", [this.#submitButton, this.#previewButton, this.#closeButton], "toolbar"),
    );
    this.#initialTexts = readTexts(this.#form, this.#fields);
    this.#dialog.ariaLabel = options.title;
    this.#dialog.append(this.#form);
    this.#discardVerdict();

    this.#dialog.addEventListener("close", () => this.#dialog.remove());
    this.#closeButton.addEventListener("click", () => this.#dialog.close());
    this.#form.addEventListener("input", () => this.#discardVerdict());
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#handleSubmit(event.submitter === this.#previewButton);
    });
  }

  showModal() {
    document.body.append(this.#dialog);
    this.#dialog.showModal();
  }

  #discardVerdict() {
    this.#revision++;
    this.#showResult("");
    this.#setPreview(null);
  }

  /** @param {T | null} preview */
  #setPreview(preview) {
    this.#preview = preview;
    this.#submitButton.disabled = this.#requiresPreview && preview === null;
  }

  /** @param {boolean} isPreview */
  async #handleSubmit(isPreview) {
    const revision = ++this.#revision;
    if (isPreview) {
      this.#setPreview(null);
    }
    try {
      const texts = readTexts(this.#form, this.#fields);
      const fields = this.#fields.filter(({ name }) => !this.#options.omitsUnchanged || texts[name] !== this.#initialTexts[name]);
      const change = this.#options.buildChange(parseTexts(fields, texts), this.#preview);
      await (isPreview ? this.#previewChange(change, revision) : this.#commitChange(change));
    } catch (error) {
      if (revision === this.#revision) {
        this.#showResult(this.#describeError(error), "error");
      }
    }
  }

  /**
   * @param {import("./api.js").Change} change
   * @param {number} revision
   */
  async #previewChange(change, revision) {
    this.#showResult("Planning…", "muted");
    /** @type {T} */
    const response = await sendChange(change, true);
    if (revision === this.#revision) {
      this.#showResult(this.#options.describePreview?.(response) ?? "");
      this.#setPreview(response);
    }
  }

  /** @param {import("./api.js").Change} change */
  async #commitChange(change) {
    const { title, describeResult, handleSuccess } = this.#options;
    const subject = joinParts([title, readTexts(this.#form, this.#fields).stream_id], " ");
    const focused = document.activeElement;
    this.#setPending(true);
    this.#showResult("The request is sent and cannot be cancelled. If you close this form, its result appears at the top of the page.", "muted");
    // Enter does nothing there, so a second press cannot close the form.
    this.#result.focus();
    try {
      /** @type {T} */
      const response = await sendChange(change, false);
      window.dispatchEvent(new Event(changeEventType));
      const resultText = describeResult?.(response);
      if (resultText || !this.#dialog.open) {
        showNotice(`${subject}: ${resultText || "done."}`);
      }
      if (this.#dialog.open) {
        this.#dialog.close();
        handleSuccess?.(response);
      }
    } catch (error) {
      const isRejected = isRejection(error);
      const message = isRejected ? this.#describeError(error) : `The outcome is unknown, so the change may have taken effect: ${formatError(error)}`;
      this.#showResult(message, "error");
      this.#setPending(false);
      this.#requiresPreview ||= isOutdatedPreview(error);
      this.#setPreview(hasStatus(error, 412) ? null : this.#preview);
      if (focused instanceof HTMLElement) {
        focused.focus();
      }
      if (!this.#dialog.open) {
        showNotice(`${subject}: ${isRejected ? "failed: " : ""}${message}`, () => this.showModal());
      }
    }
  }

  /** @param {boolean} isPending */
  #setPending(isPending) {
    this.#fieldset.disabled = this.#submitButton.disabled = this.#previewButton.disabled = isPending;
    this.#closeButton.textContent = "Close";
  }

  /**
   * @param {string} text
   * @param {string} [className]
   */
  #showResult(text, className = "") {
    Object.assign(this.#result, { textContent: localizeTimes(text), className });
  }

  /**
   * @param {unknown} error
   * @returns {string} the message, which for a refusal has a line for each remedy
   */
  #describeError(error) {
    if (hasStatus(error, 412)) {
      return isOutdatedPreview(error)
        ? "The result would no longer be that of the preview, so nothing was applied. Preview it again."
        : "The stream has changed since this form was opened, so nothing was applied. Close the form and open it again.";
    }
    return error instanceof ApiError && error.problem.refusal ? formatError(error).replaceAll("; ", ";\n") : formatError(error);
  }
}

/**
 * @param {unknown} error
 * @returns {boolean} whether the condition that failed is the selection of a dry run, and not an ETag
 */
function isOutdatedPreview(error) {
  return hasStatus(error, 412) && formatError(error).endsWith("repeat the dry run");
}

/**
 * @param {string} text
 * @param {() => void} [reopenForm] is set for a failure
 */
function showNotice(text, reopenForm) {
  const notice = createElement("p", [`${text} `], reopenForm ? "error" : "");
  if (reopenForm) {
    notice.append(Object.assign(createElement("button", ["Open the form"]), { onclick: reopenForm }));
  }
  notice.append(createElement("button", ["Dismiss"]));
  notice.querySelectorAll("button").forEach((button) => button.addEventListener("click", () => notice.remove()));
  getElement("notices").append(notice);
}
