# A console with no script

The console shows other people's file names to administrators, so its worst failure is a name that
runs as code. It is rendered on the server from templates that escape by default, and its content
security policy allows no script at all. Live pages reload every 2 s, and plots are SVG.

A reload could swap a row under the pointer, so live lists have no buttons: each row leads to its
file's page, which stands still. A form names the version and sides that its page showed, and the
hub refuses it if the file has moved on.

The console is a client of the hub that acts as the signed-in person. It has no access rules of its
own to get wrong, apart from keeping the overview to admins. There are no passwords to store: a
sign-in code is issued to an enrolled machine, for that machine's user.

It shows who made each side of a conflict, when, and how large, and not the content. That would have
put blocks through the hub; the sides open on any workstation.

Machines report running totals every 2 s, and the console samples every 2 s. The two drift, so a
sample can see one report twice or miss one. Rates are therefore worked out for each machine from the
times of its own reports.
