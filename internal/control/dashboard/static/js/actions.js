// Opens the form that a button's data-action attribute names.

import { ChangeDialog } from "./dialog.js";
import { buildApplyForm, buildExportForm, buildUpdateByLabelForm } from "./lineup-forms.js";
import { buildChangeDrainForm, buildDerateForm, buildDrainForm, buildEndDeratingForm, buildLinkTestForm, buildUndrainForm } from "./network-forms.js";
import { getDrainKey } from "./network.js";
import {
  buildCreateForm, buildDeleteByLabelForm, buildDeleteForm, buildEditForm, buildExtendForm, buildResumeForm, buildSuspendForm, buildSwitchForm,
} from "./stream-forms.js";
import { buildReleaseForm, buildTakeForm } from "./takes.js";

/**
 * @param {DOMStringMap} attributes the button's data attributes
 * @param {Details | null} details the selection, to which the action applies
 * @param {Network | null} network
 * @param {Drain[]} drains
 */
export function openActionForm({ action = "", argument = "" }, details, network, drains) {
  const [stream, link] = [details?.assessment?.stream, network?.linksById.get(details?.id ?? "")];
  const drain = drains.find((candidate) => candidate.target === details?.id && getDrainKey(candidate) === argument);
  /** @type {Record<string, () => import("./dialog.js").ChangeForm<any> | null | undefined>} */
  const formBuilders = {
    "create-stream": buildCreateForm,
    "delete-streams": buildDeleteByLabelForm,
    "update-streams": buildUpdateByLabelForm,
    "apply-lineup": buildApplyForm,
    "export-lineup": buildExportForm,
    "edit-stream": () => stream && buildEditForm(stream, network?.nodes ?? []),
    "extend-stream": () => stream && buildExtendForm(stream),
    "switch-input": () => stream && buildSwitchForm(stream),
    suspend: () => stream && buildSuspendForm(stream, argument),
    resume: () => stream && buildResumeForm(stream, argument),
    take: () => stream && buildTakeForm(stream),
    release: () => stream && buildReleaseForm(stream, argument),
    "delete-stream": () => stream && buildDeleteForm(stream),
    drain: () => details && buildDrainForm(details),
    "change-drain": () => details && drain && buildChangeDrainForm(details, drain),
    undrain: () => details && drain && buildUndrainForm(details, drain),
    derate: () => link && buildDerateForm(link),
    "end-derating": () => details && buildEndDeratingForm(details),
    "test-link": () => details && buildLinkTestForm(details),
  };
  const form = formBuilders[action]();
  if (form) {
    new ChangeDialog(form).showModal();
  }
}
