package httpapi

import (
	"github.com/danielgtaylor/huma/v2"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// redactForViewer is a huma.Transformer that hides every SRT stream id from a token that may only read.
func redactForViewer(ctx huma.Context, _ string, body any) (any, error) {
	if getToken(ctx.Context()).Role.Includes(api.RoleOperator) {
		return body, nil
	}
	if stream, isStream := body.(api.Stream); isStream {
		return redactStreamIDs(stream), nil
	}
	return body, nil
}

// redactStreamIDs copies what it changes, because stream shares memory with the nodes' reports.
func redactStreamIDs(stream api.Stream) api.Stream {
	redact := endpoint.RedactStreamIDs
	stream.Input, stream.Warnings = redact(stream.Input), convertItems(stream.Warnings, redact)
	stream.Outputs = convertValues(stream.Outputs, func(urls api.URLList) api.URLList { return convertItems(urls, redact) })
	stream.BackupInput = redact(stream.BackupInput)
	for _, input := range [...]**api.InputStatus{&stream.InputStatus, &stream.BackupInputStatus} {
		if *input != nil {
			status := **input
			status.Error, status.Warning = redact(status.Error), redact(status.Warning)
			status.LastFinish = api.Finish{} // Its checksum would reveal the content of a short transmission.
			*input = &status
		}
	}
	stream.ReceiverStatus = convertValues(stream.ReceiverStatus, func(receiver api.ReceiverStatus) api.ReceiverStatus {
		receiver.Error = redact(receiver.Error)
		receiver.Outputs = convertItems(receiver.Outputs, func(output api.OutputStatus) api.OutputStatus {
			output.URL, output.Error = redact(output.URL), redact(output.Error)
			return output
		})
		return receiver
	})
	return stream
}

func convertItems[Item, Result any](items []Item, convert func(Item) Result) []Result {
	converted := make([]Result, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

func convertValues[Value any](values map[string]Value, convert func(Value) Value) map[string]Value {
	converted := make(map[string]Value, len(values))
	for key, value := range values {
		converted[key] = convert(value)
	}
	return converted
}
