package protocol

import "strconv"

// MaxSummaryPartSize bounds the request's and the reply's part of a displayed summary, in bytes before escaping.
const MaxSummaryPartSize = 100

// Summary is the display text of a request and of its reply. It is never parsed: what a request
// means is in its Action, ErrorClass and Operations.
type Summary struct {
	Sent, Received string
	Form           SummaryForm
}

// SummaryForm says which parts a Summary has.
type SummaryForm uint8

// The forms of a Summary.
const (
	FormCall         SummaryForm = iota // only Sent, as for a system call or the close of a connection
	FormAnswered                        // Sent and Received
	FormUnanswered                      // only Sent, although a reply was due
	FormNotification                    // only Received
)

// NewSummary returns the parts of sent and received that request has.
func NewSummary(request *Request, sent, received string) Summary {
	switch {
	case request.IsNotification:
		return Summary{Received: received, Form: FormNotification}
	case !request.Reply.IsPresent():
		return Summary{Sent: sent, Form: FormUnanswered}
	default:
		return Summary{Sent: sent, Received: received, Form: FormAnswered}
	}
}

// String joins the parts, as in `GET vlan -> "7"`.
func (s Summary) String() string {
	switch s.Form {
	case FormAnswered:
		return s.Sent + " -> " + s.Received
	case FormUnanswered:
		return s.Sent + " -> (no reply)"
	case FormNotification:
		return "<- " + s.Received
	default:
		return s.Sent
	}
}

// MapParts returns the Summary with convert applied to Sent and to Received.
func (s Summary) MapParts(convert func(string) string) Summary {
	return Summary{convert(s.Sent), convert(s.Received), s.Form}
}

// ShortenParts cuts Sent and Received at MaxSummaryPartSize.
func (s Summary) ShortenParts() Summary {
	return s.MapParts(func(text string) string {
		if len(text) > MaxSummaryPartSize {
			return text[:MaxSummaryPartSize] + "..."
		}
		return text
	})
}

// GetRawSummary returns the shortened, unescaped result of Summarize, or its panic as text.
// Unlike decoding it allocates, so call it only for requests that are displayed.
func (r *Request) GetRawSummary() (summary Summary) {
	_, err := new(PanicGuard).RunGuarded(func() error {
		summary = r.Summarize(r).ShortenParts()
		return nil
	})
	if err != nil {
		return Summary{Sent: "(" + err.Error() + ")"}
	}
	return summary
}

// GetSummary returns GetRawSummary as one line of printable ASCII.
func (r *Request) GetSummary() string { return r.GetRawSummary().EscapeParts().String() }

// EscapeParts converts Sent and Received to printable ASCII.
func (s Summary) EscapeParts() Summary { return s.MapParts(escapeText) }

func escapeText(text string) string {
	escaped := make([]byte, 0, len(text))
	for _, character := range []byte(text) {
		if character >= ' ' && character <= '~' {
			escaped = append(escaped, character)
			continue
		}
		quoted := strconv.QuoteToASCII(string([]byte{character}))
		escaped = append(escaped, quoted[1:len(quoted)-1]...)
	}
	return string(escaped)
}
