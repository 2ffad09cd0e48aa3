# The machines of the finished morning

These are the kernel's counts for each machine in [those runs](the-morning-finished.md). Percentages are of its cores, until it had read everything or, if it did not read, until half the readers had.
*Host* is what the virtual machine's host took. What is left over went on tunnels, the kernel and the lab. *MiB* is the most that its largest process had.
A packed machine is shown with its office and its number of workstations. *Done* is a reader's last frame, and *Gap* its longest wait. A disk's process is the lab's.

## The whole morning

| Machine | Cores | Rushes, % | Host, % | Idle, % | MiB | Done, s | Gap, s |
|---|---|---|---|---|---|---|---|
| hub-0 | 2 | 16 | 19 | 40 | 806 | | |
| hub-1 | 2 | 7 | 35 | 50 | 462 | | |
| hub-2 | 2 | 5 | 12 | 76 | 477 | | |
| store-0 | 8 | 3 | 10 | 75 | 179 | | |
| store-1 | 8 | 11 | 8 | 54 | 463 | | |
| disk-0 | 1 | 6 | 8 | 64 | 48 | | |
| disk-1 | 1 | 2 | 4 | 83 | 43 | | |
| disk-2 | 1 | 3 | 5 | 81 | 41 | | |
| disk-3 | 1 | 3 | 3 | 80 | 43 | | |
| disk-4 | 1 | 3 | 6 | 75 | 43 | | |
| disk-5 | 1 | 3 | 11 | 73 | 49 | | |
| disk-6 | 1 | 4 | 14 | 63 | 49 | | |
| disk-7 | 1 | 3 | 13 | 70 | 44 | | |
| reader-25 | 6 | 18 | 0 | 58 | 299 | 820 | 1.9 |
| reader-26 | 6 | 21 | 18 | 39 | 267 | 820 | 1.7 |
| reader-27 | 6 | 22 | 13 | 42 | 274 | 820 | 1.8 |
| reader-28 | 6 | 21 | 22 | 36 | 268 | 873 | 1.7 |
| reader-29 | 6 | 14 | 49 | 26 | 244 | 1209 | 0.7 |
| reader-30 | 6 | 20 | 9 | 48 | 268 | 820 | 2.0 |
| reader-31 | 6 | 18 | 23 | 39 | 268 | 820 | 1.7 |
| reader-32 | 6 | 21 | 21 | 37 | 266 | 821 | 1.6 |
| reader-33 | 6 | 23 | 17 | 36 | 249 | 821 | 1.5 |
| reader-34 | 6 | 21 | 12 | 45 | 294 | 820 | 1.8 |
| reader-35 | 6 | 18 | 12 | 48 | 275 | 820 | 2.0 |
| reader-36 | 6 | 21 | 14 | 41 | 272 | 859 | 1.9 |
| reader-37 | 6 | 18 | 28 | 35 | 230 | 941 | 0.7 |
| reader-38 | 6 | 21 | 12 | 44 | 274 | 820 | 1.9 |
| reader-39 | 6 | 22 | 9 | 45 | 284 | 820 | 1.9 |
| reader-40 | 6 | 20 | 13 | 45 | 284 | 820 | 1.5 |
| reader-41 | 6 | 22 | 19 | 37 | 260 | 881 | 1.6 |
| reader-42 | 6 | 19 | 3 | 52 | 274 | 820 | 1.9 |
| reader-43 | 6 | 20 | 15 | 42 | 267 | 822 | 1.8 |
| reader-44 | 6 | 20 | 15 | 42 | 269 | 824 | 1.8 |
| reader-45 | 6 | 20 | 10 | 47 | 272 | 820 | 1.9 |
| reader-46 | 6 | 21 | 15 | 42 | 270 | 820 | 1.8 |
| reader-47 | 6 | 20 | 14 | 44 | 288 | 820 | 1.9 |
| reader-48 | 6 | 19 | 9 | 50 | 277 | 820 | 1.8 |
| reader-49 | 6 | 18 | 29 | 34 | 260 | 848 | 1.6 |
| reader-50 | 6 | 20 | 9 | 47 | 284 | 820 | 1.9 |
| reader-51 | 6 | 18 | 9 | 50 | 286 | 820 | 1.9 |
| reader-52 | 6 | 19 | 11 | 48 | 272 | 820 | 1.9 |
| reader-53 | 6 | 19 | 19 | 42 | 261 | 820 | 2.0 |
| reader-54 | 6 | 18 | 22 | 41 | 280 | 820 | 2.6 |
| reader-55 | 6 | 20 | 9 | 48 | 277 | 820 | 1.8 |
| reader-56 | 6 | 23 | 11 | 42 | 271 | 820 | 2.0 |
| reader-57 | 6 | 20 | 10 | 48 | 276 | 820 | 1.8 |
| reader-58 | 6 | 19 | 20 | 41 | 272 | 822 | 1.8 |
| reader-59 | 6 | 18 | 5 | 55 | 274 | 820 | 1.9 |
| reader-60 | 6 | 18 | 28 | 35 | 265 | 897 | 1.4 |
| reader-61 | 6 | 18 | 9 | 52 | 278 | 822 | 1.9 |
| reader-62 | 6 | 19 | 14 | 46 | 274 | 822 | 1.8 |
| reader-63 | 6 | 21 | 11 | 46 | 276 | 821 | 1.8 |
| reader-64 | 6 | 19 | 14 | 45 | 283 | 820 | 1.9 |
| reader-65 | 6 | 14 | 48 | 26 | 222 | 1128 | 1.2 |
| reader-66 | 6 | 18 | 14 | 47 | 263 | 820 | 1.8 |
| reader-67 | 6 | 17 | 26 | 39 | 287 | 892 | 1.8 |
| reader-68 | 6 | 19 | 19 | 43 | 264 | 820 | 1.9 |
| reader-69 | 6 | 19 | 16 | 44 | 280 | 820 | 2.1 |
| reader-70 | 6 | 22 | 17 | 39 | 264 | 820 | 1.8 |
| reader-71 | 6 | 21 | 8 | 49 | 274 | 820 | 1.8 |
| reader-72 | 6 | 19 | 22 | 38 | 258 | 867 | 1.8 |
| reader-73 | 6 | 21 | 15 | 42 | 260 | 820 | 1.6 |
| reader-74 | 6 | 20 | 8 | 50 | 284 | 820 | 1.8 |
| reader-75 | 6 | 20 | 13 | 44 | 272 | 820 | 2.0 |
| reader-76 | 6 | 19 | 12 | 48 | 270 | 820 | 1.9 |
| reader-77 | 6 | 19 | 9 | 50 | 282 | 820 | 1.9 |
| reader-78 | 6 | 21 | 12 | 44 | 274 | 820 | 1.8 |
| reader-79 | 6 | 13 | 46 | 28 | 243 | 1079 | 1.3 |
| reader-80 | 6 | 19 | 9 | 50 | 275 | 820 | 1.9 |
| reader-81 | 6 | 20 | 9 | 48 | 272 | 821 | 1.9 |
| reader-82 | 6 | 20 | 10 | 47 | 282 | 820 | 1.8 |
| reader-83 | 6 | 18 | 14 | 48 | 275 | 840 | 1.8 |
| reader-84 | 6 | 20 | 3 | 53 | 323 | 820 | 1.9 |
| reader-85 | 6 | 19 | 7 | 53 | 285 | 820 | 2.0 |
| reader-86 | 6 | 22 | 14 | 41 | 263 | 821 | 1.9 |
| reader-87 | 6 | 22 | 16 | 41 | 273 | 820 | 1.9 |
| reader-88 | 6 | 20 | 18 | 41 | 261 | 822 | 1.5 |
| reader-89 | 6 | 22 | 14 | 41 | 268 | 864 | 1.8 |
| reader-90 | 6 | 22 | 13 | 43 | 274 | 821 | 1.9 |
| reader-91 | 6 | 20 | 18 | 41 | 263 | 820 | 1.8 |
| reader-92 | 6 | 19 | 17 | 44 | 283 | 820 | 1.8 |
| reader-93 | 6 | 22 | 16 | 39 | 266 | 820 | 1.7 |
| reader-94 | 6 | 19 | 2 | 56 | 278 | 820 | 1.9 |
| reader-95 | 6 | 20 | 9 | 48 | 266 | 821 | 1.8 |
| reader-96 | 6 | 19 | 24 | 38 | 272 | 820 | 1.8 |
| reader-97 | 6 | 19 | 13 | 47 | 269 | 837 | 1.9 |
| reader-98 | 6 | 19 | 16 | 45 | 263 | 820 | 1.8 |
| reader-99 | 6 | 19 | 12 | 48 | 273 | 821 | 1.9 |
| reader-100 | 6 | 16 | 27 | 40 | 298 | 883 | 1.9 |
| reader-101 | 6 | 20 | 14 | 44 | 264 | 820 | 1.9 |
| reader-102 | 6 | 19 | 7 | 52 | 273 | 820 | 1.9 |
| reader-103 | 6 | 20 | 14 | 45 | 275 | 820 | 2.0 |
| reader-104 | 6 | 18 | 11 | 50 | 267 | 821 | 1.8 |
| scrubber-105 | 2 | 6 | 21 | 50 | 152 | | |
| other-106 (soho, 6) | 4 | 14 | 12 | 50 | 139 | | |
| other-107 (soho, 6) | 4 | 13 | 12 | 50 | 118 | | |
| other-108 (soho, 6) | 4 | 12 | 2 | 62 | 118 | | |
| other-109 (soho, 6) | 4 | 11 | 4 | 61 | 118 | | |
| other-110 (soho, 6) | 4 | 12 | 21 | 47 | 143 | | |
| other-111 (soho, 6) | 4 | 13 | 9 | 53 | 139 | | |
| other-112 (soho, 6) | 4 | 15 | 22 | 41 | 115 | | |
| other-113 (soho, 6) | 4 | 14 | 26 | 39 | 141 | | |
| other-114 (soho, 6) | 4 | 13 | 12 | 52 | 118 | | |
| other-115 (soho, 6) | 4 | 13 | 7 | 55 | 145 | | |
| other-116 (soho, 6) | 4 | 12 | 7 | 56 | 116 | | |
| other-117 (soho, 6) | 4 | 14 | 35 | 34 | 131 | | |
| other-118 (soho, 6) | 4 | 13 | 9 | 53 | 117 | | |
| other-119 (soho, 6) | 4 | 15 | 18 | 41 | 128 | | |
| other-120 (soho, 6) | 4 | 11 | 5 | 61 | 136 | | |
| other-121 (soho, 6) | 4 | 13 | 8 | 54 | 122 | | |
| other-122 (soho, 6) | 4 | 16 | 37 | 27 | 144 | | |
| other-123 (soho, 6) | 4 | 17 | 48 | 20 | 139 | | |
| other-124 (soho, 6) | 4 | 14 | 20 | 43 | 117 | | |
| other-125 (soho, 6) | 4 | 15 | 18 | 44 | 117 | | |
| other-126 (soho, 6) | 4 | 13 | 21 | 45 | 145 | | |
| other-127 (soho, 6) | 4 | 13 | 4 | 57 | 113 | | |
| other-128 (soho, 6) | 4 | 14 | 15 | 46 | 115 | | |
| other-129 (soho, 6) | 4 | 13 | 29 | 41 | 126 | | |
| other-130 (soho, 6) | 4 | 12 | 10 | 55 | 135 | | |
| other-131 (soho, 6) | 4 | 12 | 8 | 57 | 112 | | |
| other-132 (soho, 6) | 4 | 17 | 24 | 36 | 130 | | |
| other-133 (soho, 6) | 4 | 16 | 45 | 25 | 152 | | |
| other-134 (soho, 6) | 4 | 14 | 19 | 44 | 117 | | |
| other-135 (soho, 6) | 4 | 13 | 9 | 54 | 118 | | |
| other-136 (soho, 6) | 4 | 14 | 17 | 45 | 126 | | |
| other-137 (soho, 6) | 4 | 15 | 15 | 45 | 118 | | |
| other-138 (soho, 6) | 4 | 13 | 14 | 50 | 122 | | |
| other-139 (soho, 6) | 4 | 15 | 23 | 39 | 120 | | |
| other-140 (soho, 6) | 4 | 11 | 1 | 63 | 132 | | |
| other-141 (soho, 6) | 4 | 12 | 15 | 52 | 134 | | |
| other-142 (soho, 6) | 4 | 13 | 11 | 50 | 134 | | |
| other-143 (soho, 6) | 4 | 13 | 33 | 33 | 129 | | |
| other-144 (soho, 6) | 4 | 12 | 12 | 54 | 127 | | |
| other-145 (soho, 6) | 4 | 14 | 18 | 46 | 139 | | |
| other-146 (soho, 6) | 4 | 12 | 12 | 53 | 126 | | |
| other-147 (soho, 6) | 4 | 13 | 12 | 51 | 139 | | |
| other-148 (soho, 6) | 4 | 10 | 4 | 63 | 113 | | |
| other-149 (soho, 6) | 4 | 15 | 18 | 43 | 136 | | |
| other-150 (soho, 6) | 4 | 13 | 7 | 55 | 121 | | |
| other-151 (soho, 6) | 4 | 14 | 12 | 46 | 125 | | |
| other-152 (soho, 6) | 4 | 13 | 11 | 54 | 116 | | |
| other-153 (soho, 6) | 4 | 12 | 13 | 52 | 126 | | |
| other-154 (soho, 6) | 4 | 17 | 21 | 37 | 146 | | |
| other-155 (soho, 6) | 4 | 12 | 11 | 53 | 135 | | |
| other-156 (leith, 18) | 2 | 14 | 25 | 45 | 111 | | |
| other-157 (leith, 18) | 2 | 11 | 9 | 63 | 111 | | |
| other-158 (leith, 18) | 2 | 12 | 13 | 58 | 100 | | |
| other-159 (leith, 18) | 2 | 13 | 24 | 48 | 106 | | |
| other-160 (leith, 18) | 2 | 14 | 10 | 60 | 116 | | |
| other-161 (leith, 18) | 2 | 13 | 20 | 51 | 88 | | |
| other-162 (leith, 18) | 2 | 12 | 5 | 66 | 100 | | |
| other-163 (leith, 18) | 2 | 13 | 17 | 52 | 85 | | |
| other-164 (leith, 18) | 2 | 13 | 27 | 45 | 84 | | |
| other-165 (leith, 18) | 2 | 14 | 19 | 50 | 111 | | |
| other-166 (leith, 18) | 2 | 11 | 12 | 61 | 107 | | |
| other-167 (leith, 18) | 2 | 10 | 2 | 72 | 116 | | |
| other-168 (leith, 18) | 2 | 11 | 2 | 68 | 113 | | |
| other-169 (leith, 18) | 2 | 11 | 17 | 58 | 100 | | |
| other-170 (leith, 18) | 2 | 13 | 13 | 56 | 111 | | |
| other-171 (leith, 18) | 2 | 12 | 6 | 64 | 108 | | |
| other-172 (leith, 18) | 2 | 13 | 11 | 57 | 107 | | |
| other-173 (leith, 18) | 2 | 11 | 4 | 68 | 110 | | |
| other-174 (leith, 18) | 2 | 16 | 37 | 37 | 111 | | |
| other-175 (leith, 18) | 2 | 13 | 14 | 56 | 89 | | |
| other-176 (digbeth, 18) | 2 | 12 | 11 | 62 | 103 | | |
| other-177 (digbeth, 18) | 2 | 11 | 2 | 70 | 113 | | |
| other-178 (digbeth, 18) | 2 | 12 | 10 | 63 | 96 | | |
| other-179 (digbeth, 18) | 2 | 13 | 19 | 51 | 106 | | |
| other-180 (digbeth, 18) | 2 | 11 | 2 | 70 | 116 | | |
| other-181 (digbeth, 18) | 2 | 13 | 7 | 64 | 103 | | |
| other-182 (digbeth, 18) | 2 | 14 | 18 | 50 | 108 | | |
| other-183 (digbeth, 18) | 2 | 12 | 5 | 66 | 112 | | |
| other-184 (digbeth, 18) | 2 | 18 | 15 | 45 | 86 | | |
| other-185 (digbeth, 18) | 2 | 12 | 12 | 58 | 101 | | |
| other-186 (digbeth, 18) | 2 | 15 | 13 | 53 | 113 | | |
| other-187 (digbeth, 18) | 2 | 12 | 10 | 62 | 100 | | |
| other-188 (digbeth, 18) | 2 | 13 | 8 | 61 | 108 | | |
| other-189 (digbeth, 18) | 2 | 14 | 22 | 47 | 108 | | |
| other-190 (digbeth, 18) | 2 | 15 | 37 | 36 | 98 | | |
| other-191 (digbeth, 18) | 2 | 12 | 10 | 61 | 107 | | |
| other-192 (digbeth, 18) | 2 | 12 | 6 | 64 | 105 | | |
| other-193 (digbeth, 18) | 2 | 11 | 2 | 70 | 106 | | |
| other-194 (digbeth, 18) | 2 | 17 | 24 | 40 | 86 | | |
| other-195 (digbeth, 18) | 2 | 13 | 16 | 53 | 106 | | |

## The stretch with the losses

| Machine | Cores | Rushes, % | Host, % | Idle, % | MiB | Done, s | Gap, s |
|---|---|---|---|---|---|---|---|
| hub-0 | 2 | 12 | 6 | 69 | 1109 | | |
| hub-1 | 2 | 15 | 38 | 33 | 634 | | |
| hub-2 | 2 | 7 | 11 | 72 | 562 | | |
| store-0 | 8 | 7 | 12 | 64 | 358 | | |
| store-1 | 8 | 5 | 5 | 78 | 934 | | |
| disk-0 | 1 | 5 | 6 | 71 | 50 | | |
| disk-1 | 1 | 2 | 2 | 87 | 48 | | |
| disk-2 | 1 | 2 | 4 | 82 | 44 | | |
| disk-3 | 1 | 2 | 1 | 84 | 49 | | |
| disk-4 | 1 | 3 | 1 | 81 | 45 | | |
| disk-5 | 1 | 3 | 12 | 72 | 49 | | |
| disk-6 | 1 | 4 | 16 | 63 | 48 | | |
| disk-7 | 1 | 3 | 13 | 70 | 46 | | |
| reader-25 | 6 | 21 | 3 | 51 | 228 | 171 | 1.6 |
| reader-26 | 6 | 22 | 17 | 39 | 237 | 171 | 1.6 |
| reader-27 | 6 | 17 | 26 | 39 | 235 | 175 | 1.6 |
| reader-28 | 6 | 23 | 19 | 37 | 216 | 175 | 1.5 |
| reader-29 | 6 | 18 | 24 | 39 | 233 | 171 | 1.5 |
| reader-30 | 6 | 12 | 57 | 23 | 201 | 283 | 0.7 |
| reader-31 | 6 | 17 | 33 | 34 | 209 | 176 | 1.0 |
| reader-32 | 6 | 22 | 23 | 35 | 235 | 171 | 1.5 |
| reader-33 | 6 | 26 | 12 | 37 | 222 | 172 | 1.6 |
| reader-34 | 6 | 20 | 12 | 44 | 235 | 171 | 1.6 |
| reader-35 | 6 | 22 | 15 | 41 | 230 | 171 | 1.6 |
| reader-36 | 6 | 24 | 15 | 36 | 227 | 178 | 1.4 |
| reader-37 | 6 | 11 | 63 | 21 | 174 | 363 | 0.9 |
| reader-38 | 6 | 22 | 7 | 47 | 231 | 171 | 1.6 |
| reader-39 | 6 | 23 | 15 | 38 | 228 | 171 | 1.6 |
| reader-40 | 6 | 17 | 1 | 59 | 231 | 171 | 1.6 |
| reader-41 | 6 | 22 | 23 | 34 | 229 | 186 | 1.6 |
| reader-42 | 6 | 19 | 8 | 49 | 234 | 171 | 1.6 |
| reader-43 | 6 | 22 | 14 | 41 | 232 | 171 | 1.6 |
| reader-44 | 6 | 15 | 38 | 31 | 187 | 190 | 1.5 |
| reader-45 | 6 | 19 | 6 | 51 | 231 | 171 | 1.6 |
| reader-46 | 6 | 20 | 19 | 40 | 224 | 173 | 1.5 |
| reader-47 | 6 | 20 | 15 | 44 | 235 | 171 | 1.5 |
| reader-48 | 6 | 17 | 33 | 34 | 229 | 173 | 1.1 |
| reader-49 | 6 | 18 | 27 | 37 | 223 | 187 | 1.6 |
| reader-50 | 6 | 20 | 8 | 48 | 229 | 171 | 1.6 |
| reader-51 | 6 | 14 | 51 | 25 | 203 | 234 | 0.6 |
| reader-52 | 6 | 21 | 18 | 39 | 234 | 171 | 1.0 |
| reader-53 | 6 | 17 | 28 | 37 | 236 | 171 | 1.0 |
| reader-54 | 6 | 16 | 32 | 36 | 229 | 178 | 1.6 |
| reader-55 | 6 | 20 | 10 | 47 | 237 | 171 | 1.5 |
| reader-56 | 6 | 23 | 9 | 44 | 233 | 171 | 1.6 |
| reader-57 | 6 | 20 | 13 | 45 | 233 | 171 | 1.5 |
| reader-58 | 6 | 22 | 11 | 44 | 234 | 171 | 1.6 |
| reader-59 | 6 | 18 | 16 | 45 | 246 | 171 | 3.2 |
| reader-60 | 6 | 21 | 19 | 40 | 235 | 171 | 1.6 |
| reader-61 | 6 | 14 | 32 | 41 | 208 | 175 | 0.8 |
| reader-62 | 6 | 21 | 7 | 49 | 229 | 171 | 1.6 |
| reader-63 | 6 | 17 | 39 | 29 | 223 | 210 | 0.7 |
| reader-64 | 6 | 19 | 18 | 42 | 247 | 176 | 5.2 |
| reader-65 | 6 | 13 | 53 | 24 | 189 | 255 | 0.8 |
| reader-66 | 6 | 16 | 30 | 38 | 234 | 171 | 1.6 |
| reader-67 | 6 | 18 | 10 | 51 | 231 | 171 | 1.6 |
| reader-68 | 6 | 18 | 28 | 37 | 232 | 171 | 1.4 |
| reader-69 | 6 | 18 | 16 | 46 | 235 | 174 | 1.6 |
| reader-70 | 6 | 22 | 5 | 48 | 228 | 171 | 1.6 |
| reader-71 | 6 | 21 | 4 | 52 | 231 | 171 | 1.6 |
| reader-72 | 6 | 21 | 10 | 46 | 231 | 171 | 1.5 |
| reader-73 | 6 | 20 | 7 | 49 | 235 | 171 | 1.6 |
| reader-74 | 6 | 21 | 22 | 37 | 227 | 171 | 1.5 |
| reader-75 | 6 | 20 | 8 | 48 | 237 | 171 | 1.5 |
| reader-76 | 6 | 19 | 12 | 47 | 236 | 171 | 1.6 |
| reader-77 | 6 | 18 | 31 | 33 | 222 | 173 | 1.4 |
| reader-78 | 6 | 23 | 19 | 37 | 224 | 171 | 1.7 |
| reader-79 | 6 | 12 | 56 | 24 | 193 | 275 | 0.8 |
| reader-80 | 6 | 18 | 24 | 38 | 234 | 172 | 1.6 |
| reader-81 | 6 | 19 | 11 | 48 | 231 | 171 | 1.6 |
| reader-82 | 6 | 10 | 64 | 21 | 168 | 363 | 0.6 |
| reader-83 | 6 | 18 | 24 | 40 | 236 | 171 | 1.6 |
| reader-84 | 6 | 20 | 24 | 36 | 245 | 171 | 2.2 |
| reader-85 | 6 | 17 | 35 | 32 | 223 | 171 | 1.4 |
| reader-86 | 6 | 23 | 15 | 40 | 235 | 171 | 1.6 |
| reader-87 | 6 | 20 | 7 | 51 | 238 | 171 | 1.6 |
| reader-88 | 6 | 21 | 15 | 43 | 225 | 171 | 1.6 |
| reader-89 | 6 | 14 | 52 | 22 | 186 | 328 | 0.7 |
| reader-90 | 6 | 21 | 17 | 41 | 233 | 171 | 1.6 |
| reader-91 | 6 | 17 | 37 | 31 | 214 | 180 | 0.4 |
| reader-92 | 6 | 20 | 12 | 47 | 233 | 171 | 1.5 |
| reader-93 | 6 | 19 | 4 | 54 | 237 | 171 | 1.5 |
| reader-94 | 6 | 17 | 20 | 45 | 287 | 172 | 4.3 |
| reader-95 | 6 | 18 | 15 | 47 | 237 | 171 | 1.6 |
| reader-96 | 6 | 20 | 14 | 45 | 233 | 171 | 1.3 |
| reader-97 | 6 | 18 | 33 | 33 | 229 | 198 | 1.6 |
| reader-98 | 6 | 19 | 10 | 50 | 236 | 171 | 1.6 |
| reader-99 | 6 | 20 | 9 | 49 | 232 | 171 | 1.6 |
| reader-100 | 6 | 15 | 52 | 22 | 184 | 291 | 0.7 |
| reader-101 | 6 | 20 | 21 | 40 | 244 | 171 | 1.5 |
| reader-102 | 6 | 21 | 12 | 46 | 240 | 171 | 1.6 |
| reader-103 | 6 | 21 | 13 | 44 | 234 | 171 | 1.6 |
| reader-104 | 6 | 19 | 20 | 43 | 231 | 171 | 1.6 |
| scrubber-105 | 2 | 5 | 13 | 58 | 137 | | |
| other-106 (soho, 6) | 4 | 13 | 10 | 55 | 104 | | |
| other-107 (soho, 6) | 4 | 14 | 11 | 48 | 103 | | |
| other-108 (soho, 6) | 4 | 11 | 0 | 65 | 96 | | |
| other-109 (soho, 6) | 4 | 14 | 10 | 52 | 129 | | |
| other-110 (soho, 6) | 4 | 12 | 27 | 43 | 117 | | |
| other-111 (soho, 6) | 4 | 13 | 12 | 50 | 96 | | |
| other-112 (soho, 6) | 4 | 16 | 28 | 35 | 105 | | |
| other-113 (soho, 6) | 4 | 13 | 6 | 57 | 108 | | |
| other-114 (soho, 6) | 4 | 13 | 10 | 53 | 118 | | |
| other-115 (soho, 6) | 4 | 10 | 3 | 65 | 96 | | |
| other-116 (soho, 6) | 4 | 14 | 12 | 48 | 102 | | |
| other-117 (soho, 6) | 4 | 12 | 13 | 51 | 99 | | |
| other-118 (soho, 6) | 4 | 13 | 8 | 53 | 103 | | |
| other-119 (soho, 6) | 4 | 17 | 20 | 37 | 103 | | |
| other-120 (soho, 6) | 4 | 11 | 5 | 61 | 100 | | |
| other-121 (soho, 6) | 4 | 10 | 4 | 63 | 98 | | |
| other-122 (soho, 6) | 4 | 14 | 38 | 29 | 101 | | |
| other-123 (soho, 6) | 4 | 14 | 28 | 36 | 100 | | |
| other-124 (soho, 6) | 4 | 13 | 46 | 25 | 104 | | |
| other-125 (soho, 6) | 4 | 13 | 14 | 48 | 122 | | |
| other-126 (soho, 6) | 4 | 12 | 14 | 52 | 101 | | |
| other-127 (soho, 6) | 4 | 13 | 13 | 49 | 103 | | |
| other-128 (soho, 6) | 4 | 12 | 17 | 49 | 102 | | |
| other-129 (soho, 6) | 4 | 11 | 2 | 63 | 129 | | |
| other-130 (soho, 6) | 4 | 12 | 7 | 58 | 101 | | |
| other-131 (soho, 6) | 4 | 11 | 2 | 64 | 99 | | |
| other-132 (soho, 6) | 4 | 17 | 51 | 16 | 115 | | |
| other-133 (soho, 6) | 4 | 12 | 36 | 37 | 115 | | |
| other-134 (soho, 6) | 4 | 14 | 32 | 34 | 99 | | |
| other-135 (soho, 6) | 4 | 14 | 11 | 51 | 119 | | |
| other-136 (soho, 6) | 4 | 15 | 45 | 24 | 110 | | |
| other-137 (soho, 6) | 4 | 13 | 13 | 50 | 118 | | |
| other-138 (soho, 6) | 4 | 13 | 8 | 54 | 124 | | |
| other-139 (soho, 6) | 4 | 17 | 10 | 43 | 106 | | |
| other-140 (soho, 6) | 4 | 11 | 3 | 62 | 101 | | |
| other-141 (soho, 6) | 4 | 12 | 10 | 55 | 99 | | |
| other-142 (soho, 6) | 4 | 11 | 0 | 63 | 97 | | |
| other-143 (soho, 6) | 4 | 12 | 15 | 49 | 126 | | |
| other-144 (soho, 6) | 4 | 11 | 18 | 50 | 105 | | |
| other-145 (soho, 6) | 4 | 11 | 7 | 59 | 98 | | |
| other-146 (soho, 6) | 4 | 12 | 12 | 52 | 97 | | |
| other-147 (soho, 6) | 4 | 13 | 17 | 48 | 121 | | |
| other-148 (soho, 6) | 4 | 14 | 17 | 46 | 122 | | |
| other-149 (soho, 6) | 4 | 14 | 22 | 42 | 119 | | |
| other-150 (soho, 6) | 4 | 12 | 10 | 53 | 120 | | |
| other-151 (soho, 6) | 4 | 13 | 11 | 49 | 98 | | |
| other-152 (soho, 6) | 4 | 11 | 5 | 62 | 103 | | |
| other-153 (soho, 6) | 4 | 12 | 9 | 57 | 95 | | |
| other-154 (soho, 6) | 4 | 13 | 11 | 51 | 102 | | |
| other-155 (soho, 6) | 4 | 12 | 24 | 43 | 112 | | |
| other-156 (leith, 18) | 2 | 16 | 40 | 32 | 97 | | |
| other-157 (leith, 18) | 2 | 17 | 53 | 22 | 97 | | |
| other-158 (leith, 18) | 2 | 15 | 23 | 48 | 81 | | |
| other-159 (leith, 18) | 2 | 17 | 37 | 31 | 108 | | |
| other-160 (leith, 18) | 2 | 11 | 3 | 71 | 108 | | |
| other-161 (leith, 18) | 2 | 11 | 4 | 71 | 79 | | |
| other-162 (leith, 18) | 2 | 11 | 5 | 68 | 97 | | |
| other-163 (leith, 18) | 2 | 14 | 18 | 52 | 105 | | |
| other-164 (leith, 18) | 2 | 13 | 14 | 58 | 107 | | |
| other-165 (leith, 18) | 2 | 12 | 6 | 66 | 82 | | |
| other-166 (leith, 18) | 2 | 11 | 9 | 65 | 103 | | |
| other-167 (leith, 18) | 2 | 11 | 3 | 72 | 97 | | |
| other-168 (leith, 18) | 2 | 13 | 2 | 66 | 102 | | |
| other-169 (leith, 18) | 2 | 11 | 10 | 65 | 100 | | |
| other-170 (leith, 18) | 2 | 13 | 11 | 61 | 103 | | |
| other-171 (leith, 18) | 2 | 11 | 2 | 73 | 107 | | |
| other-172 (leith, 18) | 2 | 12 | 3 | 69 | 102 | | |
| other-173 (leith, 18) | 2 | 18 | 45 | 26 | 102 | | |
| other-174 (leith, 18) | 2 | 12 | 17 | 57 | 101 | | |
| other-175 (leith, 18) | 2 | 13 | 12 | 58 | 106 | | |
| other-176 (digbeth, 18) | 2 | 13 | 15 | 58 | 102 | | |
| other-177 (digbeth, 18) | 2 | 13 | 5 | 65 | 84 | | |
| other-178 (digbeth, 18) | 2 | 12 | 4 | 68 | 98 | | |
| other-179 (digbeth, 18) | 2 | 13 | 10 | 62 | 104 | | |
| other-180 (digbeth, 18) | 2 | 12 | 6 | 67 | 93 | | |
| other-181 (digbeth, 18) | 2 | 14 | 13 | 56 | 104 | | |
| other-182 (digbeth, 18) | 2 | 14 | 9 | 60 | 98 | | |
| other-183 (digbeth, 18) | 2 | 17 | 21 | 47 | 96 | | |
| other-184 (digbeth, 18) | 2 | 21 | 17 | 37 | 104 | | |
| other-185 (digbeth, 18) | 2 | 13 | 8 | 63 | 102 | | |
| other-186 (digbeth, 18) | 2 | 13 | 4 | 66 | 103 | | |
| other-187 (digbeth, 18) | 2 | 15 | 16 | 54 | 82 | | |
| other-188 (digbeth, 18) | 2 | 12 | 4 | 69 | 99 | | |
| other-189 (digbeth, 18) | 2 | 16 | 41 | 31 | 106 | | |
| other-190 (digbeth, 18) | 2 | 12 | 14 | 59 | 83 | | |
| other-191 (digbeth, 18) | 2 | 15 | 5 | 60 | 97 | | |
| other-192 (digbeth, 18) | 2 | 10 | 1 | 74 | 92 | | |
| other-193 (digbeth, 18) | 2 | 14 | 12 | 58 | 97 | | |
| other-194 (digbeth, 18) | 2 | 21 | 44 | 22 | 84 | | |
| other-195 (digbeth, 18) | 2 | 15 | 24 | 46 | 81 | | |

## Standing in sooner

| Machine | Cores | Rushes, % | Host, % | Idle, % | MiB | Done, s | Gap, s |
|---|---|---|---|---|---|---|---|
| hub-0 | 2 | 19 | 6 | 48 | 981 | | |
| hub-1 | 2 | 8 | 29 | 54 | 504 | | |
| hub-2 | 2 | 7 | 9 | 74 | 521 | | |
| store-0 | 8 | 4 | 14 | 69 | 341 | | |
| store-1 | 8 | 13 | 7 | 52 | 1213 | | |
| disk-0 | 1 | 6 | 2 | 74 | 52 | | |
| disk-1 | 1 | 3 | 2 | 83 | 48 | | |
| disk-2 | 1 | 4 | 6 | 75 | 52 | | |
| disk-3 | 1 | 4 | 7 | 74 | 50 | | |
| disk-4 | 1 | 5 | 4 | 72 | 49 | | |
| disk-5 | 1 | 4 | 6 | 75 | 53 | | |
| disk-6 | 1 | 6 | 30 | 45 | 56 | | |
| disk-7 | 1 | 4 | 8 | 71 | 50 | | |
| reader-25 | 6 | 17 | 0 | 61 | 260 | 190 | 2.0 |
| reader-26 | 6 | 21 | 15 | 43 | 250 | 190 | 1.9 |
| reader-27 | 6 | 19 | 15 | 45 | 249 | 190 | 2.5 |
| reader-28 | 6 | 23 | 23 | 33 | 233 | 190 | 1.7 |
| reader-29 | 6 | 15 | 47 | 26 | 215 | 190 | 1.6 |
| reader-30 | 6 | 19 | 24 | 39 | 242 | 190 | 2.1 |
| reader-31 | 6 | 19 | 13 | 47 | 252 | 190 | 2.0 |
| reader-32 | 6 | 20 | 23 | 38 | 260 | 190 | 2.0 |
| reader-33 | 6 | 25 | 12 | 38 | 243 | 190 | 1.8 |
| reader-34 | 6 | 19 | 6 | 52 | 250 | 190 | 2.0 |
| reader-35 | 6 | 18 | 3 | 56 | 257 | 190 | 2.1 |
| reader-36 | 6 | 20 | 21 | 38 | 246 | 190 | 1.4 |
| reader-37 | 6 | 15 | 49 | 27 | 211 | 190 | 1.8 |
| reader-38 | 6 | 19 | 19 | 43 | 240 | 190 | 2.2 |
| reader-39 | 6 | 20 | 19 | 40 | 233 | 190 | 1.9 |
| reader-40 | 6 | 17 | 1 | 60 | 257 | 190 | 2.3 |
| reader-41 | 6 | 23 | 13 | 41 | 237 | 190 | 1.9 |
| reader-42 | 6 | 19 | 2 | 55 | 254 | 190 | 2.2 |
| reader-43 | 6 | 20 | 16 | 44 | 250 | 190 | 1.9 |
| reader-44 | 6 | 19 | 11 | 47 | 251 | 190 | 1.9 |
| reader-45 | 6 | 18 | 21 | 42 | 249 | 190 | 1.9 |
| reader-46 | 6 | 20 | 10 | 49 | 266 | 190 | 2.0 |
| reader-47 | 6 | 17 | 19 | 45 | 244 | 190 | 2.1 |
| reader-48 | 6 | 17 | 12 | 50 | 249 | 190 | 1.8 |
| reader-49 | 6 | 18 | 21 | 41 | 246 | 190 | 2.1 |
| reader-50 | 6 | 19 | 5 | 53 | 246 | 190 | 2.1 |
| reader-51 | 6 | 18 | 17 | 44 | 253 | 190 | 1.9 |
| reader-52 | 6 | 18 | 6 | 54 | 252 | 190 | 2.3 |
| reader-53 | 6 | 17 | 19 | 44 | 245 | 190 | 2.0 |
| reader-54 | 6 | 17 | 38 | 31 | 239 | 190 | 2.1 |
| reader-55 | 6 | 19 | 13 | 48 | 262 | 190 | 1.9 |
| reader-56 | 6 | 20 | 16 | 44 | 262 | 190 | 1.3 |
| reader-57 | 6 | 17 | 12 | 50 | 244 | 190 | 2.1 |
| reader-58 | 6 | 20 | 22 | 40 | 258 | 190 | 1.8 |
| reader-59 | 6 | 17 | 20 | 44 | 256 | 190 | 2.2 |
| reader-60 | 6 | 22 | 16 | 40 | 250 | 190 | 1.7 |
| reader-61 | 6 | 14 | 19 | 52 | 248 | 190 | 1.8 |
| reader-62 | 6 | 16 | 40 | 30 | 236 | 190 | 2.0 |
| reader-63 | 6 | 19 | 13 | 46 | 251 | 190 | 1.8 |
| reader-64 | 6 | 18 | 8 | 53 | 238 | 190 | 1.9 |
| reader-65 | 6 | 13 | 56 | 23 | 185 | 190 | 1.7 |
| reader-66 | 6 | 18 | 4 | 56 | 268 | 190 | 2.1 |
| reader-67 | 6 | 18 | 13 | 49 | 247 | 190 | 1.7 |
| reader-68 | 6 | 17 | 19 | 45 | 253 | 190 | 2.1 |
| reader-69 | 6 | 18 | 11 | 50 | 261 | 190 | 2.2 |
| reader-70 | 6 | 20 | 9 | 49 | 258 | 190 | 2.1 |
| reader-71 | 6 | 20 | 6 | 52 | 257 | 190 | 2.2 |
| reader-72 | 6 | 20 | 4 | 52 | 249 | 190 | 2.1 |
| reader-73 | 6 | 18 | 7 | 54 | 268 | 190 | 2.3 |
| reader-74 | 6 | 16 | 31 | 39 | 235 | 190 | 2.2 |
| reader-75 | 6 | 20 | 10 | 47 | 250 | 190 | 2.0 |
| reader-76 | 6 | 16 | 27 | 41 | 248 | 190 | 1.7 |
| reader-77 | 6 | 19 | 9 | 50 | 282 | 190 | 1.9 |
| reader-78 | 6 | 20 | 10 | 47 | 241 | 190 | 2.1 |
| reader-79 | 6 | 17 | 24 | 42 | 263 | 190 | 2.4 |
| reader-80 | 6 | 18 | 19 | 43 | 249 | 190 | 2.1 |
| reader-81 | 6 | 18 | 11 | 51 | 250 | 190 | 2.1 |
| reader-82 | 6 | 15 | 39 | 35 | 234 | 190 | 2.0 |
| reader-83 | 6 | 17 | 10 | 54 | 251 | 190 | 2.2 |
| reader-84 | 6 | 19 | 6 | 53 | 252 | 190 | 2.1 |
| reader-85 | 6 | 17 | 8 | 56 | 247 | 190 | 1.9 |
| reader-86 | 6 | 21 | 29 | 32 | 249 | 190 | 1.7 |
| reader-87 | 6 | 20 | 15 | 44 | 255 | 190 | 2.1 |
| reader-88 | 6 | 20 | 10 | 50 | 252 | 190 | 2.0 |
| reader-89 | 6 | 15 | 48 | 24 | 172 | 190 | 1.1 |
| reader-90 | 6 | 20 | 15 | 45 | 265 | 190 | 2.1 |
| reader-91 | 6 | 18 | 29 | 36 | 237 | 190 | 1.9 |
| reader-92 | 6 | 18 | 9 | 51 | 243 | 190 | 2.1 |
| reader-93 | 6 | 16 | 1 | 61 | 263 | 190 | 2.4 |
| reader-94 | 6 | 18 | 3 | 57 | 248 | 190 | 2.0 |
| reader-95 | 6 | 18 | 21 | 44 | 257 | 190 | 2.0 |
| reader-96 | 6 | 19 | 7 | 53 | 253 | 190 | 2.1 |
| reader-97 | 6 | 20 | 15 | 44 | 244 | 190 | 1.9 |
| reader-98 | 6 | 18 | 21 | 43 | 251 | 190 | 2.4 |
| reader-99 | 6 | 19 | 12 | 48 | 239 | 190 | 2.1 |
| reader-100 | 6 | 10 | 66 | 19 | 169 | 190 | 1.5 |
| reader-101 | 6 | 20 | 21 | 40 | 257 | 190 | 2.0 |
| reader-102 | 6 | 19 | 9 | 51 | 251 | 190 | 2.2 |
| reader-103 | 6 | 19 | 16 | 45 | 245 | 190 | 2.1 |
| reader-104 | 6 | 17 | 8 | 55 | 257 | 190 | 1.9 |
| scrubber-105 | 2 | 6 | 14 | 56 | 129 | | |
| other-106 (soho, 6) | 4 | 13 | 8 | 53 | 118 | | |
| other-107 (soho, 6) | 4 | 14 | 21 | 41 | 97 | | |
| other-108 (soho, 6) | 4 | 10 | 1 | 66 | 99 | | |
| other-109 (soho, 6) | 4 | 11 | 6 | 59 | 91 | | |
| other-110 (soho, 6) | 4 | 10 | 21 | 49 | 125 | | |
| other-111 (soho, 6) | 4 | 13 | 6 | 55 | 93 | | |
| other-112 (soho, 6) | 4 | 17 | 43 | 21 | 99 | | |
| other-113 (soho, 6) | 4 | 13 | 2 | 58 | 98 | | |
| other-114 (soho, 6) | 4 | 11 | 8 | 59 | 102 | | |
| other-115 (soho, 6) | 4 | 12 | 15 | 50 | 95 | | |
| other-116 (soho, 6) | 4 | 13 | 9 | 50 | 97 | | |
| other-117 (soho, 6) | 4 | 14 | 28 | 38 | 105 | | |
| other-118 (soho, 6) | 4 | 17 | 16 | 38 | 99 | | |
| other-119 (soho, 6) | 4 | 16 | 25 | 34 | 100 | | |
| other-120 (soho, 6) | 4 | 11 | 7 | 57 | 92 | | |
| other-121 (soho, 6) | 4 | 11 | 4 | 61 | 92 | | |
| other-122 (soho, 6) | 4 | 15 | 22 | 38 | 118 | | |
| other-123 (soho, 6) | 4 | 14 | 22 | 41 | 119 | | |
| other-124 (soho, 6) | 4 | 13 | 42 | 28 | 100 | | |
| other-125 (soho, 6) | 4 | 12 | 29 | 40 | 101 | | |
| other-126 (soho, 6) | 4 | 12 | 9 | 54 | 98 | | |
| other-127 (soho, 6) | 4 | 14 | 16 | 45 | 102 | | |
| other-128 (soho, 6) | 4 | 11 | 13 | 54 | 104 | | |
| other-129 (soho, 6) | 4 | 11 | 6 | 60 | 99 | | |
| other-130 (soho, 6) | 4 | 12 | 16 | 49 | 99 | | |
| other-131 (soho, 6) | 4 | 12 | 2 | 62 | 104 | | |
| other-132 (soho, 6) | 4 | 17 | 53 | 17 | 104 | | |
| other-133 (soho, 6) | 4 | 12 | 29 | 39 | 124 | | |
| other-134 (soho, 6) | 4 | 15 | 32 | 33 | 96 | | |
| other-135 (soho, 6) | 4 | 11 | 7 | 57 | 96 | | |
| other-136 (soho, 6) | 4 | 16 | 42 | 25 | 113 | | |
| other-137 (soho, 6) | 4 | 13 | 17 | 46 | 120 | | |
| other-138 (soho, 6) | 4 | 13 | 14 | 49 | 111 | | |
| other-139 (soho, 6) | 4 | 16 | 15 | 41 | 122 | | |
| other-140 (soho, 6) | 4 | 12 | 4 | 60 | 125 | | |
| other-141 (soho, 6) | 4 | 13 | 8 | 55 | 116 | | |
| other-142 (soho, 6) | 4 | 12 | 1 | 60 | 101 | | |
| other-143 (soho, 6) | 4 | 12 | 30 | 39 | 104 | | |
| other-144 (soho, 6) | 4 | 14 | 31 | 35 | 102 | | |
| other-145 (soho, 6) | 4 | 13 | 28 | 41 | 99 | | |
| other-146 (soho, 6) | 4 | 12 | 10 | 55 | 102 | | |
| other-147 (soho, 6) | 4 | 12 | 5 | 58 | 103 | | |
| other-148 (soho, 6) | 4 | 12 | 10 | 53 | 94 | | |
| other-149 (soho, 6) | 4 | 14 | 23 | 42 | 103 | | |
| other-150 (soho, 6) | 4 | 14 | 21 | 42 | 105 | | |
| other-151 (soho, 6) | 4 | 13 | 16 | 44 | 127 | | |
| other-152 (soho, 6) | 4 | 11 | 9 | 59 | 92 | | |
| other-153 (soho, 6) | 4 | 12 | 21 | 47 | 100 | | |
| other-154 (soho, 6) | 4 | 13 | 14 | 49 | 102 | | |
| other-155 (soho, 6) | 4 | 11 | 3 | 62 | 95 | | |
| other-156 (leith, 18) | 2 | 28 | 25 | 24 | 104 | | |
| other-157 (leith, 18) | 2 | 29 | 19 | 27 | 112 | | |
| other-158 (leith, 18) | 2 | 26 | 26 | 24 | 86 | | |
| other-159 (leith, 18) | 2 | 24 | 48 | 10 | 105 | | |
| other-160 (leith, 18) | 2 | 25 | 16 | 27 | 100 | | |
| other-161 (leith, 18) | 2 | 27 | 15 | 32 | 84 | | |
| other-162 (leith, 18) | 2 | 26 | 12 | 34 | 105 | | |
| other-163 (leith, 18) | 2 | 27 | 25 | 26 | 85 | | |
| other-164 (leith, 18) | 2 | 29 | 26 | 23 | 98 | | |
| other-165 (leith, 18) | 2 | 26 | 12 | 34 | 84 | | |
| other-166 (leith, 18) | 2 | 28 | 22 | 27 | 85 | | |
| other-167 (leith, 18) | 2 | 26 | 11 | 35 | 82 | | |
| other-168 (leith, 18) | 2 | 25 | 10 | 37 | 102 | | |
| other-169 (leith, 18) | 2 | 25 | 15 | 35 | 106 | | |
| other-170 (leith, 18) | 2 | 28 | 14 | 31 | 101 | | |
| other-171 (leith, 18) | 2 | 26 | 12 | 35 | 92 | | |
| other-172 (leith, 18) | 2 | 25 | 11 | 36 | 103 | | |
| other-173 (leith, 18) | 2 | 25 | 10 | 38 | 85 | | |
| other-174 (leith, 18) | 2 | 33 | 44 | 10 | 107 | | |
| other-175 (leith, 18) | 2 | 27 | 16 | 31 | 103 | | |
| other-176 (digbeth, 18) | 2 | 10 | 6 | 68 | 95 | | |
| other-177 (digbeth, 18) | 2 | 12 | 10 | 60 | 81 | | |
| other-178 (digbeth, 18) | 2 | 12 | 8 | 64 | 94 | | |
| other-179 (digbeth, 18) | 2 | 13 | 15 | 55 | 98 | | |
| other-180 (digbeth, 18) | 2 | 10 | 1 | 75 | 79 | | |
| other-181 (digbeth, 18) | 2 | 11 | 3 | 69 | 95 | | |
| other-182 (digbeth, 18) | 2 | 12 | 6 | 63 | 80 | | |
| other-183 (digbeth, 18) | 2 | 12 | 9 | 63 | 75 | | |
| other-184 (digbeth, 18) | 2 | 18 | 27 | 34 | 82 | | |
| other-185 (digbeth, 18) | 2 | 12 | 11 | 60 | 84 | | |
| other-186 (digbeth, 18) | 2 | 11 | 1 | 71 | 107 | | |
| other-187 (digbeth, 18) | 2 | 14 | 28 | 43 | 85 | | |
| other-188 (digbeth, 18) | 2 | 12 | 6 | 66 | 98 | | |
| other-189 (digbeth, 18) | 2 | 13 | 26 | 47 | 101 | | |
| other-190 (digbeth, 18) | 2 | 15 | 41 | 32 | 97 | | |
| other-191 (digbeth, 18) | 2 | 15 | 20 | 45 | 84 | | |
| other-192 (digbeth, 18) | 2 | 10 | 1 | 72 | 94 | | |
| other-193 (digbeth, 18) | 2 | 11 | 7 | 67 | 80 | | |
| other-194 (digbeth, 18) | 2 | 17 | 36 | 30 | 107 | | |
| other-195 (digbeth, 18) | 2 | 11 | 6 | 65 | 95 | | |

## Resent packets, ignored in the west

| Machine | Cores | Rushes, % | Host, % | Idle, % | MiB | Done, s | Gap, s |
|---|---|---|---|---|---|---|---|
| hub-0 | 1 | 10 | 35 | 41 | 158 | | |
| hub-1 | 1 | 4 | 6 | 86 | 164 | | |
| hub-2 | 1 | 4 | 7 | 85 | 127 | | |
| store-0 | 8 | 9 | 22 | 50 | 747 | | |
| disk-0 | 1 | 7 | 1 | 80 | 51 | | |
| disk-1 | 1 | 2 | 1 | 87 | 50 | | |
| disk-2 | 1 | 7 | 4 | 78 | 54 | | |
| disk-3 | 1 | 2 | 4 | 80 | 56 | | |
| reader-11 | 4 | 16 | 3 | 61 | 150 | 70 | 1.0 |
| reader-12 | 4 | 16 | 49 | 24 | 151 | 70 | 0.8 |
| reader-13 | 4 | 13 | 4 | 67 | 148 | 70 | 1.6 |
| reader-14 | 4 | 14 | 25 | 48 | 156 | 70 | 1.6 |
| other-15 (east, 16) | 2 | 32 | 5 | 28 | 84 | | |
| other-16 (east, 16) | 2 | 36 | 14 | 12 | 105 | | |
| other-17 (east, 16) | 2 | 36 | 13 | 15 | 93 | | |
| other-18 (east, 16) | 2 | 33 | 7 | 26 | 97 | | |
| other-19 (west, 16) | 2 | 37 | 10 | 19 | 84 | | |
| other-20 (west, 16) | 2 | 35 | 17 | 7 | 102 | | |
| other-21 (west, 16) | 2 | 36 | 14 | 11 | 101 | | |
| other-22 (west, 16) | 2 | 37 | 17 | 13 | 83 | | |

## Resent packets, ignored in the east

| Machine | Cores | Rushes, % | Host, % | Idle, % | MiB | Done, s | Gap, s |
|---|---|---|---|---|---|---|---|
| hub-0 | 1 | 11 | 25 | 47 | 168 | | |
| hub-1 | 1 | 3 | 6 | 87 | 156 | | |
| hub-2 | 1 | 3 | 5 | 87 | 137 | | |
| store-0 | 8 | 10 | 25 | 42 | 759 | | |
| disk-0 | 1 | 4 | 2 | 78 | 52 | | |
| disk-1 | 1 | 2 | 8 | 76 | 53 | | |
| disk-2 | 1 | 3 | 8 | 76 | 51 | | |
| disk-3 | 1 | 3 | 1 | 82 | 49 | | |
| reader-11 | 4 | 17 | 1 | 59 | 159 | 60 | 0.6 |
| reader-12 | 4 | 18 | 43 | 26 | 147 | 60 | 0.6 |
| reader-13 | 4 | 13 | 10 | 59 | 154 | 60 | 0.8 |
| reader-14 | 4 | 15 | 39 | 32 | 150 | 60 | 0.9 |
| other-15 (east, 16) | 2 | 25 | 4 | 36 | 98 | | |
| other-16 (east, 16) | 2 | 30 | 11 | 18 | 82 | | |
| other-17 (east, 16) | 2 | 28 | 7 | 28 | 80 | | |
| other-18 (east, 16) | 2 | 27 | 4 | 32 | 99 | | |
| other-19 (west, 16) | 2 | 27 | 11 | 32 | 88 | | |
| other-20 (west, 16) | 2 | 33 | 17 | 9 | 85 | | |
| other-21 (west, 16) | 2 | 29 | 7 | 26 | 82 | | |
| other-22 (west, 16) | 2 | 28 | 4 | 35 | 80 | | |

## The first rehearsal

| Machine | Cores | Rushes, % | Host, % | Idle, % | MiB | Done, s | Gap, s |
|---|---|---|---|---|---|---|---|
| hub-0 | 1 | 3 | 2 | 91 | 116 | | |
| hub-1 | 1 | 9 | 44 | 34 | 159 | | |
| hub-2 | 1 | 3 | 16 | 77 | 116 | | |
| store-0 | 8 | 6 | 10 | 70 | 252 | | |
| store-1 | 4 | 1 | 4 | 90 | 110 | | |
| disk-0 | 1 | 10 | 3 | 71 | 54 | | |
| disk-1 | 1 | 16 | 12 | 42 | 75 | | |
| reader-9 | 6 | 18 | 11 | 60 | 153 | 77 | 0.6 |
| reader-10 | 6 | 21 | 26 | 38 | 160 | 75 | 0.4 |
| reader-11 | 6 | 19 | 25 | 44 | 147 | 79 | 0.5 |
| scrubber-12 | 2 | 9 | 1 | 76 | 95 | | |
| other-13 (soho, 12) | 4 | 43 | 17 | 10 | 76 | | |
| other-14 (leith, 18) | 2 | 7 | 2 | 86 | 80 | | |
| other-15 (digbeth, 18) | 2 | 6 | 3 | 86 | 80 | | |

## The rehearsal with takeovers

| Machine | Cores | Rushes, % | Host, % | Idle, % | MiB | Done, s | Gap, s |
|---|---|---|---|---|---|---|---|
| hub-0 | 1 | 3 | 1 | 92 | 120 | | |
| hub-1 | 1 | 10 | 34 | 43 | 175 | | |
| hub-2 | 1 | 3 | 9 | 85 | 122 | | |
| store-0 | 8 | 4 | 15 | 72 | 307 | | |
| store-1 | 4 | 4 | 6 | 82 | 257 | | |
| disk-0 | 1 | 8 | 26 | 52 | 66 | | |
| disk-1 | 1 | 8 | 2 | 71 | 63 | | |
| reader-9 | 6 | 14 | 2 | 73 | 159 | 90 | 0.7 |
| reader-10 | 6 | 18 | 25 | 44 | 154 | 90 | 0.9 |
| reader-11 | 6 | 16 | 18 | 56 | 156 | 90 | 0.6 |
| scrubber-12 | 2 | 8 | 19 | 59 | 108 | | |
| other-13 (soho, 12) | 4 | 39 | 20 | 12 | 106 | | |
| other-14 (leith, 18) | 2 | 7 | 4 | 86 | 82 | | |
| other-15 (digbeth, 18) | 2 | 8 | 11 | 76 | 81 | | |

## The rehearsal on noise

| Machine | Cores | Rushes, % | Host, % | Idle, % | MiB | Done, s | Gap, s |
|---|---|---|---|---|---|---|---|
| hub-0 | 1 | 3 | 3 | 89 | 140 | | |
| hub-1 | 1 | 11 | 7 | 68 | 191 | | |
| hub-2 | 1 | 2 | 10 | 84 | 142 | | |
| store-0 | 8 | 5 | 21 | 62 | 411 | | |
| store-1 | 4 | 4 | 10 | 74 | 287 | | |
| disk-0 | 1 | 7 | 35 | 42 | 70 | | |
| disk-1 | 1 | 9 | 2 | 65 | 72 | | |
| reader-9 | 6 | 12 | 2 | 73 | 152 | 76 | 0.7 |
| reader-10 | 6 | 15 | 23 | 47 | 156 | 76 | 0.7 |
| reader-11 | 6 | 14 | 58 | 19 | 142 | 83 | 0.7 |
| scrubber-12 | 2 | 15 | 11 | 55 | 112 | | |
| other-13 (soho, 12) | 4 | 24 | 7 | 45 | 102 | | |
| other-14 (leith, 18) | 2 | 6 | 3 | 88 | 60 | | |
| other-15 (digbeth, 18) | 2 | 10 | 18 | 67 | 79 | | |
