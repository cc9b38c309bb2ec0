// Requests to the server. URLs are relative, so that they carry the token in the page's path.

export async function sendRequest(name, parameters = {}, method = "GET") {
  const response = await fetch(`api/${name}?${new URLSearchParams(parameters)}`, { method });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

export async function fetchJSON(name, parameters, method) {
  return (await sendRequest(name, parameters, method)).json();
}
